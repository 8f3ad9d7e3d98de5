// Asking about a set that is nearly always tiny, but may be huge.
import type { ReadContext, set } from "hence";

/** How many members are read at first. */
export const FEW = 100;

/**
 * A list that has each of `names` if and only if the set does. `first` is the set's first FEW members. Only if there may be
 * more is each name looked up.
 */
export function whichOf(ctx: ReadContext, family: ReturnType<typeof set>, id: string, first: string[], names: () => string[]) {
  if (first.length < FEW) return first;
  const distinct = [...new Set(names())];
  const found = Promise.all(distinct.map((name) => family.has(ctx, id, name)));
  return found.then((has) => distinct.filter((_, index) => has[index]));
}
