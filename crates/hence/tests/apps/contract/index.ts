// An app that lets a test reach every part of the function API. Most tests send a script of steps.
import { counter, feed, map, max, mutation, query, register, set, versions } from "hence";
import { shout } from "shout";
import { refuse } from "./lib/refuse";

const families: Record<string, any> = {
  register: register("register"),
  versions: versions("versions"),
  counter: counter("counter"),
  max: max("max"),
  set: set("set"),
  map: map("map"),
  feed: feed("feed", { keep: 5 }),
};

/** `["set.add", id, member]`, or one of `verbs`. */
type Step = [string, ...any[]];
type Script = { steps: Step[]; lock?: string };

const verbs: Record<string, (ctx: any, ...args: any[]) => unknown> = {
  call: (ctx, name, args, affinity) => ctx.call(callable[name], args, affinity ? { affinity } : undefined),
  together: (ctx, ...steps) => Promise.all(steps.map((step) => take(ctx, step))),
  try: (ctx, step) => take(ctx, step).catch(() => "caught"),
  detach: (ctx, ...steps) => void play(ctx, { steps }),
  throw: (_, message) => refuse(message),
  now: (ctx) => ctx.now(),
  uuid: (ctx) => ctx.uuid(),
  random: () => Math.random(),
};

async function take(ctx: any, [verb, ...args]: Step): Promise<unknown> {
  const [family, method] = verb.split(".");
  const result = await (method ? families[family][method](ctx, ...args) : verbs[verb](ctx, ...args));
  return result === undefined ? "undefined" : result;
}

/** Answers what each step returned, less the steps that return nothing because they write. */
async function play(ctx: any, { steps }: Script) {
  const results = [];
  for (const step of steps) {
    const result = await take(ctx, step);
    if (!/\.(put|delete|clear|add|raise|remove|append|appendMany)$/.test(step[0])) results.push(result);
  }
  return results;
}

export const read = query(play);
export const write = mutation(play);
export const barrier = mutation({ barrier: true }, play);
export const guarded = mutation({ guard: "lock" }, play);
const callable: Record<string, any> = { read, write, barrier, guarded };

export const nothing = query(async () => {});
export const echo = query(async (_, args: unknown) => args);
export const loud = query(async (_, { text }: { text: string }) => shout(text));
export const say = query(async (_, { text }: { text: string }) => console.log(text));
export const globals = query(async () => ["fetch", "require", "process", "std", "os"].filter((name) => name in globalThis));

/** Right only if mutations on one lock run one at a time. */
export const ticket = mutation({ guard: "lock" }, async (ctx, { lock }: { lock: string }) => {
  const next = ((await families.register.get(ctx, lock)) ?? 0) + 1;
  families.register.put(ctx, lock, next);
  return next;
});

/** No two attempts do the same. */
export const gamble = mutation(async (ctx, { id }: { id: string }) => {
  const drawn = ctx.uuid();
  families.set.add(ctx, id, drawn);
  families.counter.add(ctx, id, 1);
  return { drawn, noise: Math.random() };
});

export const dive: any = query(async (ctx, { depth }: { depth: number }) => (depth > 1 ? ctx.call(dive, { depth: depth - 1 }) : "bottom"));

const abuses: Record<string, (ctx: any) => unknown> = {
  loop() {
    for (;;);
  },
  async promiseLoop() {
    for (;;) await null;
  },
  memory() {
    for (const hoard = []; ; ) hoard.push(new Uint8Array(1 << 20).fill(1));
  },
  stack: (ctx) => [abuses.stack(ctx)],
  never: () => new Promise(() => {}),
  result: () => "x".repeat(5 << 20),
  writes(ctx) {
    for (let i = 0; i < 9; i++) families.register.put(ctx, `big${i}`, "x".repeat(1 << 20));
  },
};

export const abuse = mutation(async (ctx, { how }: { how: string }) => {
  families.counter.add(ctx, "abused", 1);
  return abuses[how](ctx);
});
