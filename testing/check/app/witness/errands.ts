// Functions for clients who break the rules, or cross from one app to another. See `src/errand.rs`.

import { counter, max, memo, mutation, query, register, set, versions } from "hence";
import { tickets } from "./tickets";

const batons = max("batons");
const ballast = register<string>("ballast");

type Ticket = { ticket: string };

export const punch = mutation(async (ctx, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));
export const punches = query(async (ctx, ids: string[]) => tickets.getMany(ctx, ids));

const punchEach = async (ctx: any, ids: string[]) => ids.forEach((id) => tickets.add(ctx, id, 1));
export const punchAll = mutation(punchEach);
export const punchAllForAll = mutation({ barrier: true }, punchEach);

export const putBallast = mutation(async (ctx, { id, bytes }: { id: string; bytes: number }) => ballast.put(ctx, id, "x".repeat(bytes)));
export const weighBallast = query(async (ctx, ids: string[]) => (await ballast.getMany(ctx, ids)).map((value) => value?.length ?? 0));

export const punchInQuery = query(async (ctx: any, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));

export const guardedPunch = mutation({ guard: "ticket" }, async (ctx, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));
export const punchWithoutGuard = mutation(async (ctx, args: Ticket) => ctx.call(guardedPunch, args));

/** Every other edition has it. */
const HAS_GUARD: boolean = false;
const turns = counter("turnsInQueue");

export const punchInTurn = mutation(HAS_GUARD ? { guard: "queue" } : {}, async (ctx, { ticket, queue }: Ticket & { queue: string }) => {
  tickets.add(ctx, ticket, 1);
  if (HAS_GUARD) turns.add(ctx, queue, 1);
  return { draw: ctx.uuid(), turn: HAS_GUARD ? await turns.get(ctx, queue) : null };
});

export const punchTooDeep = mutation(async (ctx, args: Ticket): Promise<void> => {
  tickets.add(ctx, args.ticket, 1);
  await ctx.call(punchTooDeep, args);
});

export const punchAndHang = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 1);
  await new Promise(() => {});
});

export const punchAndSpin = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 1);
  for (;;);
});

export const punchTooHard = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 1);
  for (let part = 0; part < 9; part++) ballast.put(ctx, `${ticket}/${part}`, "x".repeat(1 << 20));
});

export const punchAndDeclare = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 1);
  await counter("undeclared").get(ctx, ticket);
});

export const readFiller = query(async (ctx, batch: string) => {
  await tickets.getMany(ctx, Array.from({ length: 5000 }, (_, index) => `filler/${batch}/${index}`));
});

/** Brings 60,000 more keys into the caches, spread over the machines. */
export const fillCaches = query(async (ctx, batch: number) => {
  const parts = Array.from({ length: 12 }, (_, part) => `${batch}/${part}`);
  await Promise.all(parts.map((part) => ctx.call(readFiller, part, { affinity: part })));
});

export const pass = mutation(async (ctx, { baton, lap }: { baton: string; lap: number }) => batons.raise(ctx, baton, lap));
export const lap = query(async (ctx, { baton }: { baton: string }) => (await batons.get(ctx, baton)) ?? 0);

export const unpunch = mutation(async (ctx, { ticket }: Ticket) => {
  await ballast.get(ctx, `${ticket}/elsewhere`);
  tickets.add(ctx, ticket, -2);
});

/** It awaits nothing, and each later part waits for a miss. Only all three parts add up to 1. */
export const punchLater = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 7);
  ballast.get(ctx, ticket).then(() => tickets.add(ctx, ticket, -4));
  ctx.call(unpunch, { ticket }, { affinity: ticket });
});

export const punchAndThrowLater = mutation(async (ctx, { ticket }: Ticket) => {
  tickets.add(ctx, ticket, 1);
  ballast.get(ctx, ticket).then(() => Promise.reject(new Error("too late")));
});

const punchingMemo = memo((ctx: any, ticket: string) => tickets.add(ctx, ticket, 1));
export const punchInMemo = mutation(async (ctx, { ticket }: Ticket) => punchingMemo.get(ctx, ticket));

const tags = set("tags");
const drafts = versions<string>("drafts");

type Edit = { id: string; add: string[]; draft: string };

export const edit = mutation(async (ctx, { id, add, draft }: Edit) => {
  for (const tag of add) tags.add(ctx, id, tag);
  drafts.put(ctx, id, draft);
});

export const undoSeen = mutation(async (ctx, { id }: { id: string }) => {
  for (const tag of await tags.members(ctx, id)) tags.remove(ctx, id, tag, { onlySeen: true });
  drafts.put(ctx, id, "late", { onlySeen: true });
});
export const undoSeenElsewhere = mutation((ctx, args: { id: string }) => ctx.call(undoSeen, args, { affinity: args.id }));

export const edits = query(async (ctx, { id }: { id: string }) => [
  ...(await tags.members(ctx, id)),
  ...[...(await drafts.get(ctx, id))].sort(),
]);
