// Ordered feeds, whose entries come in any order. See `Ranked` in `src/errand.rs`.

import { feed, memo, mutation, query, set } from "hence";

/** As in `src/promises/ordered_feeds.rs`. */
const KEEP = 4;
const LANES = [0, 1, 2];

const best = feed<number>("best", { keep: KEEP, ordered: true });
/** Has `score/uuid` for each append, so it tells what a snapshot holds. */
const scores = set("scores");

const remembered = memo((ctx, id: string) => best.newest(ctx, id, 2 * KEEP));

export const ranked = query(async (ctx, id: string) => {
  const ids = LANES.map((lane) => `${id}/${lane}`);
  const lane = async (id: string) => {
    const [newest, recalled, all] = await Promise.all([best.newest(ctx, id, 2 * KEEP), remembered.get(ctx, id), scores.members(ctx, id)]);
    return { newest, recalled, appended: all.map((it) => parseInt(it)) };
  };
  const [merged, ...lanes] = await Promise.all([best.mergeNewest(ctx, ids, KEEP), ...ids.map(lane)]);
  return { merged, lanes };
});

/** Gives what a callee then reads. */
export const rank = mutation((ctx, { id, entries }: { id: string; entries: [lane: number, score: number][] }) => {
  for (const [lane, score] of entries) {
    best.append(ctx, `${id}/${lane}`, score);
    scores.add(ctx, `${id}/${lane}`, `${score}/${ctx.uuid()}`);
  }
  return ctx.call(ranked, id, { affinity: id });
});
