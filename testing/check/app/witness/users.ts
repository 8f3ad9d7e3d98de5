// What end users call. See `src/users.rs`.

import { counter, mutation, query, type QueryContext } from "hence";

const entries = counter("entries");
const open = { access: "anyone" } as const;
const userOf = (ctx: QueryContext) => ctx.user?.id ?? "";

export const userInCallee = query({ access: "internal" }, userOf);
export const whoAmI = query(open, async (ctx) => [userOf(ctx), await ctx.call(userInCallee, {}, { affinity: userOf(ctx) })]);

export const enter = mutation(open, (ctx, id: string) => {
  entries.add(ctx, `${id}/${userOf(ctx)}`, 1);
  return [userOf(ctx), ctx.uuid()];
});
export const timesEntered = query(open, (ctx, id: string) => entries.get(ctx, `${id}/${userOf(ctx)}`));
