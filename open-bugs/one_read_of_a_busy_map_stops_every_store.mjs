#!/usr/bin/env node
// flow-control.md: "A store reads, or catches up, for 1 ms at a time". Needs 3 cores and 4 GB, and about a minute.
//
// What happens: one map of a million fields, such as each user's last visit, gets 100,000 puts a second. All is well until somebody reads one field
// of it, which here happens once in 9 s. Each such `get` stops the serving thread of all three of its stores for up to a second or more, and every
// other app's cold reads wait as long. There is no fault, and the writes alone take half a core.
// What is right: other apps' reads stay within tens of milliseconds, as they do beside the writes alone.
// Cause: the first read of a key in each generation sorts all its changes since the last fold by field, in one step (`Named::new` in
// store/src/history/read.rs), and so do the replicas that it is hedged to. `History::keep_up_with` (history/mod.rs) does that ahead, a little at a
// time, but only for sets. The pause grows with --store-memory-mb, as a larger store folds less often, up to once in 20 s.
// CONTROL=1 leaves out the reads of the map.
import { CONTROL, call, capMemory, deploy, end, neighbour, offer, phase, setting, up, useCores } from "./lib/load.mjs";

useCores(3);
up(["--storage", "3", "--store-memory-mb", setting("STORE_MB", "8192"), "--cache-mb", "256"]);
capMemory(3000, 8000);
const app = deploy("app", `import { map, mutation, query } from "hence";
  const visits = map("visits");
  export const visit = mutation((ctx) => { for (let i = 0; i < 100; i++) visits.put(ctx, "site", "u" + Math.floor(Math.random() * 1e6), ctx.now()); });
  export const look = query((ctx) => visits.get(ctx, "site", "u1"));`);
const [cold] = await neighbour();
cold.rate = 30;
offer("visit", setting("RATE", 1000), (i) => call(app, "visit", { i }, i));
const calm = await phase("writes alone", 5);
if (calm.cold.bad || calm.cold.longest > 300 || calm.visit.bad) end(2, `This machine is too busy: ${calm.cold.text}; ${calm.visit.text}`);
const longest = [];
for (let i = 0; i < 5; i++) {
  const [saw] = await Promise.all([phase("one read", 9), CONTROL || call(app, "look", {}, i)]);
  longest.push(saw.cold.longest);
}
end(longest.filter((ms) => ms > 400).length >= 2 ? 1 : 0, `Another app's slowest cold read took ${calm.cold.longest} ms beside the writes alone, and in each 9 s with ${CONTROL ? "no" : "one"} read of the busy key: ${longest.join(", ")} ms.`);
