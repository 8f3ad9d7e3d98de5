// What a signed-in user may call: the same functions, with `user` taken from the JWT whatever the arguments say.
import { type Mutation, mutation, query } from "hence";
import { follow, hide, post, react, reply, timeline } from "./index";

/** `index.ts` imports this file, so its functions can be named only once it has run. */
const forUser = <A, R>(callee: () => Mutation<A, R>) =>
  mutation({ access: "user" }, (ctx, args: Omit<A, "user">) => ctx.call(callee(), { ...args, user: ctx.user.id } as A));

export const myPost = forUser(() => post);
export const myReply = forUser(() => reply);
export const myReact = forUser(() => react);
export const myHide = forUser(() => hide);
export const myFollow = forUser(() => follow);
export const myTimeline = query({ access: "user" }, (ctx) => ctx.call(timeline, { user: ctx.user.id }));
