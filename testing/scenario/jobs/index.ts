// The app of the `jobs` scenario. Each job adds 1 to the counter for how late it began.
import { counter, mutation, query } from "hence";

const lateness = counter("lateness");
/** In milliseconds. Any job that is later counts as this late. */
const LATEST = 1000;

export const work = mutation({ access: "internal" }, (ctx, { phase, at }: { phase: string; at: number }) => {
  lateness.add(ctx, `${phase}/${Math.min(Math.max(Date.now() - at, 0), LATEST)}`, 1);
});

type Batch = { phase: string; count: number; delay: number | null; spread: number };

export const enqueue = mutation((ctx, { phase, count, delay, spread }: Batch) => {
  for (let index = 0; index < count; index++) {
    const at = ctx.now() + (delay === null ? 0 : delay + Math.floor(Math.random() * spread));
    ctx.schedule(work, { phase, at }, delay === null ? {} : { at });
  }
});

export const histogram = query((ctx, phase: string) =>
  lateness.getMany(ctx, Array.from({ length: LATEST + 1 }, (_, ms) => `${phase}/${ms}`)),
);
