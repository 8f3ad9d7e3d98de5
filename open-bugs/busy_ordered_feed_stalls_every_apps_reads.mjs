#!/usr/bin/env node
// The promise: a store shares its time between functions, and one app's reads stop no other request. Needs 3 cores, and about a minute.
//
// What happens: a leaderboard is one ordered feed with `keep: 100`. It gets 40,000 scores a second, in 400 calls, and its top 20 are read
// 8 times a second. There is no fault. Within seconds every store's serving thread is full. The leaderboard's reads take seconds or get 503,
// and so do another app's cold reads, which took 1 ms. With a plain feed the same load takes a fraction of one core.
// It is the same with no `keep` (KEEP=), and with entries that only grow (ENTRY='ctx.now()'). At 20,000 a second reads take up to 1.6 s.
// What is right: a read of the top 20 costs about as much as what is new, and a long one gives up the thread after 1 ms, as flow-control.md says.
// Cause: `Memo::rank` (store/src/layout/feed/read.rs) keeps a sorted list of all the appends since the last fold, whatever the `keep`. If over 16
// have come since the last read, it sorts that whole list again, and each comparison looks two entries up in the journal. That is hundreds of
// milliseconds for each read, on the serving thread, and `Server::read` (store/src/serve/mod.rs) gives that up only between two keys.
// The read is then overdue and hedged, so all three replicas do the same. The cache drops the feed, as 32 ticks change it between two reads.
// CONTROL=1 makes the feed a plain one.
import { CONTROL, call, capMemory, deploy, end, neighbour, offer, phase, setting, up, useCores } from "./lib/load.mjs";

useCores(3);
up(["--storage", "3", "--store-memory-mb", "1024", "--cache-mb", "256"]);
capMemory(4000, 12_000);
const app = deploy("app", `import { feed, mutation, query } from "hence";
  const scores = feed("scores", { ordered: ${!CONTROL}, ${setting("KEEP", "keep: 100")} });
  export const report = mutation((ctx) => { for (let i = 0; i < 100; i++) scores.append(ctx, "today", ${setting("ENTRY", "Math.floor(Math.random() * 1e9)")}); });
  export const top = query((ctx) => scores.newest(ctx, "today", 20));`);
await neighbour();
offer("report", setting("RATE", 400), (i) => call(app, "report", { i }, i));
const calm = await phase("writes alone", 5);
if (calm.cold.bad || calm.cold.median > 50 || calm.report.bad) end(2, `This machine is too busy: ${calm.cold.text}; ${calm.report.text}`);
offer("top", setting("READS", 8), (i) => call(app, "top", { i }, i));
await phase("with readers", 10);
const { cold, top, cores } = await phase("with readers", 30);
end(cold.bad || cold.median > 100 || cold.longest > 2000 || top.bad ? 1 : 0,
  `Another app's cold reads, with their median and longest times: ${calm.cold.text} beside the writes alone, and ${cold.text} once the top 20 were read. Those got ${top.text}. The cluster used ${cores.toFixed(1)} cores.`);
