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

function compute() {
  let sum = 0;
  for (let index = 0; index < 30_000; index++) sum += index % 7;
  return sum;
}

/** A client's call and a job that take the same time. */
export const busyCall = query(compute);
export const busyJob = mutation({ access: "internal" }, (ctx) => lateness.add(ctx, "busy/0", Math.sign(compute())));
export const enqueueBusy = mutation((ctx) => {
  for (let index = 0; index < 1000; index++) ctx.schedule(busyJob, {});
});
