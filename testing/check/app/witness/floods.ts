// Arrays of counters, each of which only one client uses. See `src/record/floods.rs`.

import { counter, mutation, query } from "hence";

const cells = counter("floodCells");

type Cells = { id: string; size: number };

const idsOf = ({ id, size }: Cells) => Array.from({ length: size }, (_, index) => `${id}/${index}`);

/** No two begin alike, and none as an absent one reads. */
export const fillCells = mutation((ctx, array: Cells) => idsOf(array).forEach((id, index) => cells.add(ctx, id, index + 1)));

export const addToCell = mutation((ctx, { id, index }: { id: string; index: number }) => cells.add(ctx, `${id}/${index}`, 1));

/** By how much each has changed since it was filled, if at all. */
export const changedCells = query(async (ctx, array: Cells) => {
  const changes = (await cells.getMany(ctx, idsOf(array))).map((value, index) => [index, value - index - 1]);
  return Object.fromEntries(changes.filter(([, change]) => change !== 0));
});
