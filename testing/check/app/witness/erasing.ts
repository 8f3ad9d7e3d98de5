// Requests that clear keys, have one expire and tell the outside; and a timer. See `Erasure` in `src/errand.rs`.

import { counter, type Incoming, mutation, query, set } from "hence";

const counts = counter("erasureCounts");
const members = set("erasureMembers");

const internal = { access: "internal" } as const;

export const replaceMembers = mutation(internal, (ctx, id: string) => {
  members.clear(ctx, id);
  members.add(ctx, id, "new");
  counts.add(ctx, `${id}/cleared`, 1);
});

export const noteResponse = mutation(internal, (ctx, { id, response }: { id: string; response: Incoming }) =>
  counts.add(ctx, `${id}/${response.body === id ? "answered" : "misled"}`, 1),
);

export const beginErasure = mutation((ctx, { id, origin }: { id: string; origin: string }) => {
  counts.add(ctx, `${id}/request`, 1);
  counts.add(ctx, `${id}/expiring`, 1);
  counts.clear(ctx, `${id}/expiring`, { at: ctx.now() + 300 });
  // They are too long for one row.
  [..."abcde"].forEach((letter) => members.add(ctx, id, letter.repeat(900)));
  ctx.schedule(replaceMembers, id);
  ctx.send({ url: `${origin}/${id}`, headers: { "Idempotency-Key": id } }, noteResponse, { id });
  return ctx.now();
});

const PERIOD = 7000;

export const timer = mutation({ ...internal, every: PERIOD }, (ctx) => {
  counts.add(ctx, "timer", 1);
  members.add(ctx, "timer", `${Math.floor(ctx.now() / PERIOD)}`);
});

export const erasures = query(async (ctx, ids: string[]) => {
  const parts = ["request", "cleared", "expiring", "answered", "misled"];
  const ofTimer = await Promise.all([counts.get(ctx, "timer"), members.size(ctx, "timer")]);
  const read = async (id: string) => [...(await counts.getMany(ctx, parts.map((part) => `${id}/${part}`))), await members.size(ctx, id), ...ofTimer];
  return [ctx.now(), await Promise.all(ids.map(read))];
});
