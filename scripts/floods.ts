// Functions that each use too much of one thing. `scripts/overload` deploys them beside Murmurline's, and as an app of their own.
import { counter, mutation, query } from "hence";

const marks = counter("marks");
const times = <T>(length: number, make: () => T) => Array.from({ length }, make);

function spin(turns: number) {
  let sum = 0;
  while (turns-- > 0) sum += turns % 7;
  return sum;
}

export const compute = query(async () => spin(100_000));
export const scan = query(async (ctx) => (await marks.getMany(ctx, times(200, () => ctx.uuid()))).length);
export const scribble = mutation(async (ctx) => marks.add(ctx, ctx.uuid(), 1));
export const leaf = query(async () => spin(1000));
export const fanOut = query(async (ctx) => (await Promise.all(times(1000, () => ctx.call(leaf, {})))).length);

export const deepChain = query(async (ctx, args: { left: number } | null): Promise<number> => {
  const left = args?.left ?? 10;
  return spin(100_000) + (left > 1 ? await ctx.call(deepChain, { left: left - 1 }, { affinity: ctx.uuid() }) : 0);
});
