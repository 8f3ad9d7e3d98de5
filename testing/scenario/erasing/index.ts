// The app of the `erasing` scenario.
import { counter, mutation, query, set } from "hence";

const members = set("members");
const codes = counter("codes");

type Range = { first: number; count: number };
const namesOf = ({ first, count }: Range) => Array.from({ length: count }, (_, index) => `${first + index}`.padStart(9, "0"));

export const fill = mutation((ctx, { id, ...range }: Range & { id: string }) => namesOf(range).forEach((name) => members.add(ctx, id, name)));
export const page = query((ctx, { id, ...page }: { id: string; after: string; reverse: boolean }) => members.members(ctx, id, { ...page, limit: 50 }));
export const size = query((ctx, id: string) => members.size(ctx, id));
/** Once it is answered, nobody sees a member. */
export const clear = mutation({ barrier: true }, (ctx, id: string) => members.clear(ctx, id));

export const issue = mutation((ctx, range: Range) =>
  namesOf(range).forEach((id) => {
    codes.add(ctx, id, 1);
    codes.clear(ctx, id, { at: ctx.now() });
  }),
);
export const left = query(async (ctx, range: Range) => (await codes.getMany(ctx, namesOf(range))).reduce((sum, it) => sum + it));
