// Functions for clients who break the rules, or cross from one app to another. See `src/errand.rs`.

import { counter, max, mutation, query, register } from "hence";

const tickets = counter("tickets");
const batons = max("batons");
const ballast = register<string>("ballast");

type Ticket = { ticket: string };

export const punch = mutation(async (ctx, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));
export const punches = query(async (ctx, ids: string[]) => tickets.getMany(ctx, ids));

export const punchInQuery = query(async (ctx: any, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));

export const guardedPunch = mutation({ guard: "ticket" }, async (ctx, { ticket }: Ticket) => tickets.add(ctx, ticket, 1));
export const punchWithoutGuard = mutation(async (ctx, args: Ticket) => ctx.call(guardedPunch, args));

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

export const pass = mutation(async (ctx, { baton, lap }: { baton: string; lap: number }) => batons.raise(ctx, baton, lap));
export const lap = query(async (ctx, { baton }: { baton: string }) => (await batons.get(ctx, baton)) ?? 0);
