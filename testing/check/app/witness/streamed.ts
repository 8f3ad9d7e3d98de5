// A register with a stream of changes. Like the indexes, it is only the neighbour's.

import { changes, max, mutation, query, register } from "hence";

const rows = register<string>("rows", { retirable: true });
const dates = max("datesOfRows");
changes("rows", rows, { shards: 2 });

export const changeRow = mutation((ctx, { id, how, lifeMs }: { id: string; how: string; lifeMs: number }) => {
  if (how === "put") rows.put(ctx, id, ctx.uuid());
  if (how === "delete") rows.delete(ctx, id);
  if (how === "retire") rows.retire(ctx, id);
  if (how === "date") {
    rows.clear(ctx, id, { at: ctx.now() + lifeMs });
    dates.raise(ctx, id, ctx.now() + lifeMs);
  }
});

/** Each one's value, and how long ago its last date was. */
export const scanRows = query(async (ctx, ids: string[]) => {
  const [values, last] = await Promise.all([rows.getMany(ctx, ids), dates.getMany(ctx, ids)]);
  return ids.map((id, at) => ({ id, value: values[at], datedMsAgo: ctx.now() - (last[at] ?? 0) }));
});
