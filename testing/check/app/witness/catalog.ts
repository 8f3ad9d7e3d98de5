// Data that imports replace again and again while clients read it and write to it. See `src/catalog.rs`.

import { counter, feed, map, max, memo, mutation, query, register, set, versions } from "hence";

const items = register<{ generation: number }>("items");
const itemVersions = versions<number>("itemVersions");
const itemCounts = counter("itemCounts");
const itemMaxima = max("itemMaxima");
const itemSets = set("itemSets");
const itemMaps = map<number>("itemMaps");
const itemFeeds = feed<number>("itemFeeds");
const visitCount = counter("visitCount");
const visitSet = set("visitSet");
const visitFeed = feed<number>("visitFeed");
const visitLanes = feed<number>("visitLanes");
const lastVisit = max("lastVisit");

/** The one element that an import gave a collection, 0 if it has none, and -1 if it has kept others. */
const only = (elements: unknown[]) => (elements.length > 1 ? -1 : Number(elements[0] ?? 0));

const generationOf = async (ctx: any, id: string) => (await items.get(ctx, id))?.generation ?? 0;

/** The generation according to every kind of family. */
const generationsOf = (ctx: any, id: string) =>
  Promise.all([
    generationOf(ctx, id),
    itemVersions.get(ctx, id).then(only),
    itemCounts.get(ctx, id),
    itemMaxima.get(ctx, id).then((value) => -(value ?? 0)),
    itemSets.members(ctx, id).then(only),
    itemMaps.entries(ctx, id).then((entries) => only(entries.map(([field]) => field))),
    itemFeeds.newest(ctx, id, 5).then(only),
  ]);

const rememberedItem = memo(generationOf);
const rememberedKinds = memo(generationsOf);
const rememberedVisits = memo((ctx, id: string) => visitCount.get(ctx, id));
/** Unlike that one it looks at the count as well as copying it, so the copy alone must not be replaced. */
const speltVisits = memo((ctx, id: string) => visitCount.get(ctx, id).then((count) => [count, Number(`${count}`)]));

/** Visits are also spread over these feeds, which merge into the last few numbers. */
const LANES = [0, 1, 2];

type Browse = { catalog: string; hot: number; cold: number[]; affinity?: string };

export const browse = query(async (ctx, args: Browse): Promise<any> => {
  const { catalog, affinity } = args;
  const hot = `${catalog}/${args.hot}`;
  const cold = args.cold.map((item) => `${catalog}/${item}`);
  const parts = await Promise.all([
    rememberedKinds.get(ctx, hot),
    generationsOf(ctx, hot),
    rememberedItem.getMany(ctx, cold),
    affinity ? ctx.call(browse, { ...args, affinity: "" }, { affinity }).then((other) => other.generations) : [],
  ]);
  const visits = await Promise.all([
    visitCount.get(ctx, catalog),
    rememberedVisits.get(ctx, catalog),
    visitSet.size(ctx, catalog),
    visitFeed.size(ctx, catalog),
  ]);
  visits.push(...(await speltVisits.get(ctx, catalog)));
  const last = (await lastVisit.get(ctx, catalog)) ?? 0;
  const merged = await visitLanes.mergeNewest(ctx, LANES.map((lane) => `${catalog}/${lane}`), 5);
  const isRun = merged.length === Math.min(visits[0], 5) && merged.every((number, index) => number === last - index);
  visits.push(isRun ? visits[0] : -1);
  return { generations: [...new Set(parts.flat().map((generation) => generation + 0))], visits, last };
});

export const visit = mutation(async (ctx, args: Browse & { number: number }) => {
  const seen = await ctx.call(browse, args);
  visitCount.add(ctx, args.catalog, 1);
  visitSet.add(ctx, args.catalog, `${args.number}`);
  visitFeed.append(ctx, args.catalog, args.number);
  // Repeats count once in a merge, and must not crowd out older entries.
  for (let repeat = 0; repeat <= args.number % 7; repeat++) {
    visitLanes.append(ctx, `${args.catalog}/${args.number % LANES.length}`, args.number);
  }
  lastVisit.raise(ctx, args.catalog, args.number);
  return seen;
});
