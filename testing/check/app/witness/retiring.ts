// Keys of every kind that are written, dated and retired at once. See `Retirement` in `src/errand.rs`.

import { counter, feed, map, max, type MutationContext, mutation, query, register, set, versions } from "hence";

const retirable = { retirable: true } as const;
const keys = {
  register: register<string>("retiringRegister", retirable),
  versions: versions<string>("retiringVersions", retirable),
  max: max("retiringMax", retirable),
  counter: counter("retiringCounter", retirable),
  set: set("retiringSet", retirable),
  map: map<null>("retiringMap", retirable),
  feed: feed<string>("retiringFeed", retirable),
};
/** These are never retired, so they tell what a snapshot holds. */
const writes = counter("writesToRetiring");
const retirements = counter("retirements");

const YEAR = 365 * 86_400_000;

function write(ctx: MutationContext, id: string) {
  const mark = ctx.uuid();
  keys.register.put(ctx, id, mark);
  keys.versions.put(ctx, id, mark);
  keys.max.raise(ctx, id, 1);
  keys.counter.add(ctx, id, 1);
  keys.set.add(ctx, id, mark);
  keys.map.put(ctx, id, mark, null);
  keys.feed.append(ctx, id, mark);
  writes.add(ctx, id, 1);
}

const steps = {
  write,
  date: (ctx: MutationContext, id: string) => Object.values(keys).forEach((family) => family.clear(ctx, id, { at: ctx.now() + YEAR })),
  retire(ctx: MutationContext, id: string) {
    Object.values(keys).forEach((family) => family.retire(ctx, id));
    retirements.add(ctx, id, 1);
  },
};

export const retiringKeys = query((ctx, ids: string[]) => Promise.all(ids.map(async (id) => {
  const [retired, written, single, all, highest, sum, members, fields, entries] = await Promise.all([
    retirements.get(ctx, id), writes.get(ctx, id), keys.register.get(ctx, id), keys.versions.get(ctx, id), keys.max.get(ctx, id),
    keys.counter.get(ctx, id), keys.set.size(ctx, id), keys.map.entries(ctx, id), keys.feed.size(ctx, id),
  ]);
  return { retired, written, held: [single !== undefined, all.length > 0, highest !== undefined], sizes: [sum, members, fields.length, entries] };
})));

/** Gives what a callee then reads. */
export const changeRetiring = mutation((ctx, { id, todo }: { id: string; todo: (keyof typeof steps)[] }) => {
  todo.forEach((step) => steps[step](ctx, id));
  return ctx.call(retiringKeys, [id], { affinity: id });
});
