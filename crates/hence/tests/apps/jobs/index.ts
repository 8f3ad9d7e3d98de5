// The app of `end_to_end/jobs.rs`.
import { AppError, counter, feed, memo, mutation, query, register } from "hence";

const counts = counter("counts");
const notes = register<unknown>("notes");
const runs = feed<number>("runs");

export const add = mutation({ access: "internal" }, (ctx, id: string) => counts.add(ctx, id, 1));

type Range = { first: number; count: number };
const idsOf = ({ first, count }: Range) => Array.from({ length: count }, (_, index) => `${first + index}`);

/** Every other job waits for up to `spread` milliseconds. */
export const addLater = mutation((ctx, range: Range & { spread: number }) =>
  idsOf(range).forEach((id, index) => ctx.schedule(add, id, index % 2 ? { at: ctx.now() + Math.random() * range.spread } : {})),
);

/** Sets each counter to 1, until some time within `spread` milliseconds. */
export const addForAWhile = mutation((ctx, range: Range & { spread: number }) =>
  idsOf(range).forEach((id) => {
    counts.add(ctx, id, 1);
    counts.clear(ctx, id, { at: ctx.now() + Math.random() * range.spread });
  }),
);

/** How many of the counters are at 0, at 1, and higher. */
export const tally = query(async (ctx, range: Range) => {
  const all = await counts.getMany(ctx, idsOf(range));
  return [0, 1, 2].map((count) => all.filter((it) => Math.min(it, 2) === count).length);
});

export const note = mutation((ctx, { id, value }: { id: string; value: unknown }) => notes.put(ctx, id, value));
export const read = query((ctx, id: string) => notes.get(ctx, id));

/** It throws until there is a note named "cause". */
export const report = mutation({ access: "internal" }, async (ctx, args: { at?: number; text?: string }) => {
  const cause = await notes.get(ctx, "cause");
  notes.put(ctx, "report", { cause, user: ctx.user?.id, isOnTime: ctx.now() >= (args.at ?? 0), length: args.text?.length });
  if (cause === undefined) throw new AppError({ lacks: "cause" });
});

export const reportLater = mutation((ctx, { delay, length }: { delay: number; length: number }) => {
  const at = ctx.now() + delay;
  notes.put(ctx, "cause", "seen");
  return ctx.schedule(report, { at, text: "\ud800".padEnd(length, "x") }, { at });
});

export const nextInLine = mutation({ guard: "line" }, async (ctx, { line }: { line: string }) =>
  notes.put(ctx, line, Number((await notes.get(ctx, line)) ?? 0) + 1),
);
export const lineUp = mutation((ctx, count: number) => idsOf({ first: 0, count }).map(() => ctx.schedule(nextInLine, { line: "line" })));

export const compute = query(() => Array.from({ length: 200_000 }, Math.random).length);
export const endless = mutation(async (ctx) => {
  for (;;) await ctx.call(compute, {});
});

const inMemo = memo((ctx: any) => ctx.schedule(add, "0"));
export const inQuery = query((ctx: any) => ctx.schedule(add, "0"));
export const misuse = mutation((ctx: any, how: string) => {
  ctx.schedule(add, "0");
  return {
    throws: () => Promise.reject(new Error("no")),
    query: () => ctx.schedule(read, ""),
    name: () => ctx.schedule("add", ""),
    date: () => ctx.schedule(add, "0", { at: new Date() }),
    never: () => ctx.schedule(add, "0", { at: Infinity }),
    option: () => ctx.schedule(add, "0", { delay: 5 }),
    large: () => ctx.schedule(add, "x".repeat(65535)),
    many: () => ctx.call(addLater, { first: 0, count: 1000, spread: 0 }, { affinity: "elsewhere" }),
    memo: () => inMemo.get(ctx, 0),
    inQuery: () => ctx.call(inQuery, {}),
  }[how]!();
});

// Tests put options in place of the comments.
export const tick = mutation({ /* tick */ }, (ctx) => runs.append(ctx, "tick", ctx.now()));
export const tock = mutation({ /* tock */ }, (ctx) => runs.append(ctx, "tock", ctx.now()));
export const runsOf = query((ctx, id: string) => runs.newest(ctx, id));
