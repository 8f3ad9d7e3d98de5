// What a signed-in user may call: the same functions, with `user` taken from the JWT whatever the arguments say.
import { type Mutation, mutation, query, type QueryContext } from "hence";
import { mustBeOpen } from "./deletion";
import { follow, hide, post, react, reply, timeline } from "./index";
import type { Item } from "./items";
import { dismiss, notifications } from "./notifications";
import { CANDIDATES } from "./state";
import { PAGE } from "./timeline";

/** A JWT may outlast its account. */
async function signedIn(ctx: QueryContext) {
  const user = ctx.user!.id;
  await mustBeOpen(ctx, user);
  return user;
}

/** `index.ts` imports this file, so its functions can be named only once it has run. */
const forUser = <A, R>(callee: () => Mutation<A, R>) =>
  mutation({ access: "user", guard: "$user" }, async (ctx, args: Omit<A, "user">) =>
    ctx.call(callee(), { ...args, user: await signedIn(ctx) } as A),
  );

export const myPost = forUser(() => post);
export const myReply = forUser(() => reply);
export const myReact = forUser(() => react);
export const myHide = forUser(() => hide);
export const myFollow = forUser(() => follow);
export const myDismiss = forUser(() => dismiss);
export const myNotifications = query({ access: "user" }, async (ctx) => ctx.call(notifications, { user: await signedIn(ctx) }));

/** The first few pages. They are of one snapshot, so a new post leaves no gap between two of them. */
export const myTimeline = query({ access: "user" }, async (ctx, { pages = 1 }: { pages?: number } = {}) => {
  const user = await signedIn(ctx);
  const items: Item[] = [];
  for (let page = 1; ; page++) {
    items.push(...(await ctx.call(timeline, { user, below: items.at(-1)?.id })).items);
    const hasMore = items.length === page * PAGE && items.length < CANDIDATES;
    if (!hasMore || page >= pages) return { items, hasMore };
  }
});
