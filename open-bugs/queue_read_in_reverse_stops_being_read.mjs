#!/usr/bin/env node
// The promise: a store shares its time, and an overload gets 429. Needs 3 cores, and about 45 s.
//
// What happens: a map is a queue of 40,000 fields, whose greatest is taken first. 10,000 fields a second are put at its back and deleted from its
// front, and 30 queries a second read the first 20 with `reverse: true`. There is no fault. Within 25 s most of those get 503 and none gets 429,
// the stores take every core, and another app's cold reads take a hundred times as long. The same queue the other way round is read in 1 ms,
// even at twice the writes and ten times the reads. An index's page with `reverse: true` is read in the same way.
// What is right: a reverse page costs what a forward one does.
// Cause: `History::read` (store/src/history/mod.rs) looks up a key's gaps only for `Selector::Page`, and not for `PageDown`, though `Named::page`
// can jump them in either direction. So each reverse page passes every deleted field again. Past 1,000 of those it goes to a worker, for which the
// serving thread copies all the key's recent changes (`History::excerpt`).
// CONTROL=1 mirrors the names, and reads forward.
import { CONTROL, call, capMemory, deploy, end, neighbour, offer, phase, setting, up, useCores } from "./lib/load.mjs";

useCores(3);
up(["--storage", "3", "--store-memory-mb", "2048", "--cache-mb", "256"]);
capMemory(3000, 8000);
const app = deploy("app", `import { map, mutation, query } from "hence";
  const tasks = map("tasks"), name = (n) => String(${CONTROL ? "n" : "1e9 - n"}).padStart(10, "0");
  export const turn = mutation((ctx, { i }) => {
    for (let n = 100 * i; n < 100 * (i + 1); n++) {
      tasks.put(ctx, "queue", name(n), 1);
      if (n >= 40_000) tasks.delete(ctx, "queue", name(n - 40_000));
    }
  });
  export const front = query((ctx) => tasks.entries(ctx, "queue", { limit: 20, reverse: ${!CONTROL} }));`);
await neighbour();
offer("turn", setting("RATE", 100), (i) => call(app, "turn", { i }, i));
offer("front", setting("READS", 30), (i) => call(app, "front", { i }, i));
const calm = await phase("nothing deleted yet", 4);
if (calm.cold.bad || calm.cold.median > 50 || calm.front.bad) end(2, `This machine is too busy: ${calm.cold.text}; ${calm.front.text}`);
await phase("turning", 16);
const { cold, front, cores } = await phase("turning", 20);
end(front.bad || front.median > 200 || cold.bad || cold.median > 50 ? 1 : 0,
  `Pages of 20, with their median and longest times, went from ${calm.front.text} to ${front.text}, and another app's cold reads from ${calm.cold.text} to ${cold.text}. The cluster used ${cores.toFixed(1)} cores.`);
