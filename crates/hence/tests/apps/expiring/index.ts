// The app of `end_to_end/stored/expiring.rs`.
import { counter, feed, map, max, mutation, query, register, set, versions } from "hence";

const kinds = {
  register: register<number>("register"),
  versions: versions<number>("versions"),
  counter: counter("counter"),
  max: max("max"),
  set: set("set"),
  map: map<number>("map"),
  feed: feed<number>("feed"),
};

type Step = { id: string; n?: number; at?: number };

/** Writes `n` to the id in every kind of family, and gives it the date `at`. With neither, it clears the id. */
export const step = mutation((ctx, { id, n, at }: Step) => {
  if (n) {
    kinds.register.put(ctx, id, n);
    kinds.versions.put(ctx, id, n);
    kinds.counter.add(ctx, id, n);
    kinds.max.raise(ctx, id, -n);
    kinds.set.add(ctx, id, `${n}`);
    kinds.map.put(ctx, id, `${n}`, n);
    kinds.feed.append(ctx, id, n);
  }
  if (at) for (const family of Object.values(kinds)) family.clear(ctx, id, { at });
  if (!n && !at) for (const family of Object.values(kinds)) family.clear(ctx, id);
});

export const read = query((ctx, id: string) =>
  Promise.all([
    kinds.register.get(ctx, id),
    kinds.versions.get(ctx, id),
    kinds.counter.get(ctx, id),
    kinds.max.get(ctx, id),
    kinds.set.members(ctx, id),
    kinds.map.entries(ctx, id),
    kinds.feed.newest(ctx, id, 10),
  ]),
);
