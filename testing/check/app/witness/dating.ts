// Keys that keep expiring while slow calls write to them. See `Dated` in `src/errand.rs`.

import { memo, mutation, query, type QueryContext, register, set } from "hence";

/** Each member begins with the time of its request. The logs never expire, so they tell what a snapshot holds. */
const members = set("datedMembers"), logs = set("datedLogs"), absent = register("absent");

/** As in `src/promises/dates.rs`. */
const LIFE = 200;

const remembered = memo((ctx, id: string) => members.members(ctx, id));

async function look(ctx: QueryContext, id: string) {
  const [found, recalled, log] = await Promise.all([members.members(ctx, id), remembered.get(ctx, id), logs.members(ctx, id)]);
  return { now: ctx.now(), found, recalled, log };
}

export const datedMembers = query(look);

/** A window ends at a multiple of `LIFE`, as a rate limit's does. Otherwise each call renews the key, as a session's does. */
export const addDated = mutation(async (ctx, { id, isWindow, reads }: { id: string; isWindow: boolean; reads: number }) => {
  const member = `${ctx.now()}/${ctx.uuid().slice(-6)}`;
  members.add(ctx, id, member);
  logs.add(ctx, id, member);
  members.clear(ctx, id, { at: ctx.now() + LIFE - (isWindow ? ctx.now() % LIFE : 0) });
  for (let left = reads; left > 0; left--) await absent.get(ctx, ctx.uuid());
});
