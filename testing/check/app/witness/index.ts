// The app that hence-check drives. It carries out a plan and reports exactly what it saw.
//
// A room has a few writers, each of whom makes one write after another. Every write also sets its
// writer's clock, so reading the clocks tells which writes a snapshot holds. `src/plan.rs` has the
// same types in Rust.

import { counter, feed, map, max, memo, mutation, query, register, set, versions } from "hence";

export * from "./catalog";
export * from "./dating";
export * from "./errands";
export * from "./erasing";
export * from "./floods";
export * from "./jobs";
export * from "./lopsided";
export * from "./ordering";
export * from "./ranking";
export * from "./retiring";
export * from "./routes";
export * from "./users";
export * from "./watches";

/** Writer, the number of the write, and a random draw that differs between attempts. */
type Mark = [number, number, number];
type Look = { ask: string; [detail: string]: any };
type Change = { family: string; id: number; element: number; amount: number; removes: boolean };
type Plan = {
  room: string;
  /** The affinities of the functions that share the work. */
  route: string[];
  /** Whether they are called all at once, or each by the one before. */
  parallel: boolean;
  looks: Look[];
  write?: {
    writer: number;
    number: number;
    changes: Change[];
    blind: boolean;
    decoys: boolean;
    refuseChance: number;
    callsBarrier: boolean;
  };
};
type View = { clocks: (Mark | null)[]; edition: number; now: number; id: string; values: unknown[] };

/** Each deploy changes this. */
const EDITION = 0;
const WRITERS = [0, 1, 2, 3, 4, 5];
/** The draw of values that nobody should ever see. */
const DECOY = -1;

const clocks = register<Mark>("clocks");
const notes = register<{ mark: Mark; padding: string }>("notes");
const registers = register<Mark>("registers");
const siblings = versions<Mark>("siblings");
const counters = counter("counters");
const maxima = max("maxima");
const sets = set("sets");
const maps = map<Mark>("maps");
const longFeeds = feed<Mark>("longFeeds", { keep: 1_000_000 });
const shortFeeds = feed<Mark>("shortFeeds", { keep: 8 });
const crowds = set("crowds");
const rolls = map<Mark>("rolls");

/** Every write joins its room's crowd and roll. Every third leaves them this many writes later. */
const STAY = 40;
const seat = (writer: number, number: number) => `${writer}/${`${number}`.padStart(9, "0")}`;
const unseat = (name: string) => name.split("/").map(Number);

const padding = (number: number) => "x".repeat(number % 128 === 0 ? 42_000 : 0);

async function readNotes(ctx: any, room: string, writer: number, first: number, count: number) {
  const ids = Array.from({ length: count }, (_, index) => `${room}/${writer}/${first + index}`);
  const found = await notes.getMany(ctx, ids);
  return found.map((note) => (note && note.padding === padding(note.mark[1]) ? note.mark : null));
}

async function answer(ctx: any, room: string, look: Look) {
  const id = `${room}/${look.id}`;
  const page = () => (look.after === null ? { limit: look.limit } : { after: `${look.after}`, limit: look.limit });
  const feeds = look.short ? shortFeeds : longFeeds;
  switch (look.ask) {
    case "register": return (await registers.get(ctx, id)) ?? null;
    case "versions": return siblings.get(ctx, id);
    case "counter": return counters.get(ctx, id);
    case "max": return (await maxima.get(ctx, id)) ?? null;
    case "has": return sets.has(ctx, id, `${look.member}`);
    case "size": return sets.size(ctx, id);
    case "members": return (await sets.members(ctx, id, page())).map(Number);
    case "field": return (await maps.get(ctx, id, `${look.field}`)) ?? null;
    case "entries": return (await maps.entries(ctx, id, page())).map(([field, mark]) => [Number(field), mark]);
    case "newest": return feeds.newest(ctx, id, look.limit);
    case "length": return feeds.size(ctx, id);
    case "crowd": {
      const after = seat(look.writer, look.number);
      switch (look.part) {
        case "size": return crowds.size(ctx, room);
        case "has": return crowds.has(ctx, room, after);
        case "members": return (await crowds.members(ctx, room, { after, limit: look.limit })).map(unseat);
        case "field": return (await rolls.get(ctx, room, after)) ?? null;
        default: return (await rolls.entries(ctx, room, { after, limit: look.limit })).map(([, mark]) => mark);
      }
    }
    case "notes": return readNotes(ctx, room, look.writer, look.first, look.count);
    case "edge": {
      const clock = await clocks.get(ctx, `${room}/${look.writer}`);
      return readNotes(ctx, room, look.writer, clock?.[1] ?? 0, 2);
    }
  }
}

// A memo must give what a read would, so the judge need not know which values came through one.
const remembered = memo(async (ctx, { room, look }: { room: string; look: Look }) => ({ value: await answer(ctx, room, look) }));
const rememberedTwice = memo((ctx, asked: { room: string; look: Look }) => remembered.get(ctx, asked));
const edition = memo(() => EDITION);
const rememberedClock = memo((ctx, id: string) => clocks.get(ctx, id));

/** Of every four looks, one goes through a memo and one through two. */
async function answerSomehow(ctx: any, room: string, look: Look, index: number) {
  if (index % 2 === 0) return answer(ctx, room, look);
  return (await (index % 4 === 1 ? remembered : rememberedTwice).get(ctx, { room, look })).value;
}

function apply(ctx: any, room: string, mark: Mark, { family, id: number, element, amount, removes }: Change) {
  const [id, name] = [`${room}/${number}`, `${element}`];
  switch (family) {
    case "register": return removes ? registers.delete(ctx, id) : registers.put(ctx, id, mark);
    case "versions": return siblings.put(ctx, id, mark);
    case "counter": return counters.add(ctx, id, amount);
    case "max": return maxima.raise(ctx, id, amount);
    case "set": return removes ? sets.remove(ctx, id, name) : sets.add(ctx, id, name);
    case "map": return removes ? maps.delete(ctx, id, name) : maps.put(ctx, id, name, mark);
    case "feed":
      longFeeds.append(ctx, id, mark);
      return shortFeeds.appendMany(ctx, [id], mark);
  }
}

/** What falls to one of the functions: the first is the request's own, then one for each affinity. */
const share = <T>(plan: Plan, hop: number, all: T[]) =>
  all.filter((_, index) => index % (plan.route.length + 1) === hop);

/** Calls `fn` for the hops that this one is to call, and lists their results in order. */
async function onward(ctx: any, fn: any, args: { plan: Plan; hop: number }) {
  const { route, parallel } = args.plan;
  const all = route.map((_, index) => index + 1);
  const hops = parallel ? all.filter(() => args.hop === 0) : all.filter((hop) => hop === args.hop + 1);
  return Promise.all(hops.map((hop) => ctx.call(fn, { ...args, hop }, { affinity: route[hop - 1] })));
}

export const look = query(async (ctx, args: { plan: Plan; hop: number }): Promise<View[]> => {
  const { plan, hop } = args;
  const ids = WRITERS.map((writer) => `${plan.room}/${writer}`);
  const [marks, values, later] = await Promise.all([
    // With the clocks in memos too, sessions and barriers are judged on requests that read nothing else.
    (plan.looks.length + hop) % 2 === 0 ? rememberedClock.getMany(ctx, ids) : clocks.getMany(ctx, ids),
    Promise.all(share(plan, hop, plan.looks).map((one, index) => answerSomehow(ctx, plan.room, one, hop + index))),
    onward(ctx, look, args),
  ]);
  if ((await edition.get(ctx, null)) !== EDITION) throw new Error("a memo was made by another deploy");
  const view = { clocks: marks.map((mark) => mark ?? null), edition: EDITION, now: ctx.now(), id: ctx.uuid(), values };
  return [view, ...(later as View[][]).flat()];
});

export const change = mutation(async (ctx, args: { plan: Plan; hop: number; mark: Mark }) => {
  for (const one of share(args.plan, args.hop, args.plan.write!.changes)) apply(ctx, args.plan.room, args.mark, one);
  await onward(ctx, change, args);
});

/** Writes and then throws, so none of this may last. */
export const stumble = mutation(async (ctx, { plan, mark }: { plan: Plan; mark: Mark }) => {
  for (const one of plan.write!.changes) apply(ctx, plan.room, mark, one);
  throw new Error("stumbled");
});

export const fence = mutation({ barrier: true }, async () => {});

async function carryOut(ctx: any, plan: Plan) {
  const { writer, number, changes, blind, decoys, refuseChance, callsBarrier } = plan.write!;
  const draw = Math.floor(Math.random() * 2 ** 31);
  const mark: Mark = [writer, number, draw];
  const decoy: Mark = [writer, number, DECOY];
  const before = blind ? [] : await ctx.call(look, { plan, hop: 0 });

  // The real changes, made later in the request and perhaps elsewhere, must undo these.
  const overwritten = changes.filter(({ family }) => ["register", "versions", "set", "map"].includes(family));
  if (decoys) for (const one of overwritten) apply(ctx, plan.room, decoy, { ...one, removes: !one.removes });
  clocks.put(ctx, `${plan.room}/${writer}`, mark);
  await ctx.call(change, { plan, hop: 0, mark });
  notes.put(ctx, `${plan.room}/${writer}/${number}`, { mark, padding: padding(number) });
  crowds.add(ctx, plan.room, seat(writer, number));
  rolls.put(ctx, plan.room, seat(writer, number), mark);
  if (number > STAY && (number - STAY) % 3 === 0) {
    crowds.remove(ctx, plan.room, seat(writer, number - STAY));
    rolls.delete(ctx, plan.room, seat(writer, number - STAY));
  }
  if (decoys) {
    await ctx.call(stumble, { plan, mark: decoy }, { affinity: `${draw}` }).catch((error: Error) => {
      if (!`${error?.message}`.includes("stumbled")) throw error;
    });
  }
  if (callsBarrier) await ctx.call(fence, {}, { affinity: `${draw}` });

  const after = blind ? [] : await ctx.call(look, { plan, hop: 0 });
  if (Math.random() < refuseChance) {
    const seen = JSON.stringify(WRITERS.map((writer) => before[0]?.clocks[writer]?.[1] ?? 0));
    throw new Error(`refused on purpose, having drawn ${draw} and seen ${seen}`);
  }
  return { draw, before, after };
}

export const read = query(async (ctx, plan: Plan) => ({ before: await ctx.call(look, { plan, hop: 0 }) }));
export const write = mutation(carryOut);
export const barrier = mutation({ barrier: true }, carryOut);
export const guarded = mutation({ guard: "guard" }, carryOut);
export const alsoGuarded = mutation({ guard: "guard" }, carryOut);
