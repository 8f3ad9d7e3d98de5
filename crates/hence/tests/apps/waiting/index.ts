// The app of `end_to_end/stored/waiting.rs`.
import { counter, type Incoming, mutation, query, register } from "hence";

const counts = counter("counts");
const codes = register<string>("codes");
const CENTURY = 3_153_600_000_000;

export const add = mutation({ access: "internal" }, (ctx, id: string) => counts.add(ctx, id, 1));
export const tick = mutation({ access: "internal", every: 1000 }, (ctx) => counts.add(ctx, "ticks", 1));
/** It runs at the deploy, and its next period begins in 2069. */
export const rare = mutation({ access: "internal", every: CENTURY }, (ctx) => counts.add(ctx, "rare", 1));

export const answered = mutation({ access: "internal" }, (ctx, { id, response }: { id: string; response: Incoming }) =>
  counts.add(ctx, id, response.status),
);

export const begin = mutation((ctx, url: string) => {
  ctx.schedule(add, "due");
  ctx.schedule(add, "dated", { at: ctx.now() + 1000 });
  ctx.schedule(add, "later", { at: ctx.now() + CENTURY });
  for (const [id, life] of [["brief", 1000], ["lasting", CENTURY]] as const) {
    codes.put(ctx, id, id);
    codes.clear(ctx, id, { at: ctx.now() + life });
  }
  return ctx.send({ url, body: "é", headers: { "Idempotency-Key": "begun", Authorization: { secret: "TOKEN" } } }, answered, { id: "sent" });
});

export const claim = mutation({ guard: { name: "handle", value: (handle: string) => handle.toLowerCase() } }, (ctx) => {
  counts.add(ctx, "claims", 1);
  return ctx.uuid();
});

export const ticks = query((ctx) => counts.get(ctx, "ticks"));
export const state = query(async (ctx) => ({
  counts: await counts.getMany(ctx, ["due", "dated", "later", "rare", "sent", "claims"]),
  codes: await codes.getMany(ctx, ["brief", "lasting"]),
}));
