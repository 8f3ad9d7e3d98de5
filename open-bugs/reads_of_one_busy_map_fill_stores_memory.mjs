#!/usr/bin/env node
// The promise: a store shares its time, an overload gets 429, and memory is bounded. Needs 3 cores and up to 8 GB, and about a minute.
//
// What happens: one map has 10,000 fields of 40 bytes, such as the players of a game. 200 calls a second each put 100 of them, and 20 queries a
// second read the whole map. There is no fault. Within 25 s every such query gets 503, none gets 429, and another app's cold reads take hundreds of
// times as long. A storage node grows by 40 to 200 MB a second, far past --store-memory-mb. This ends it at three times that setting.
// What is right: a read costs about what its answer does, and a store keeps to its memory and refuses the rest.
// Cause: an answer of over 256 KiB goes to a worker. For each such read the serving thread copies every change to the key since the last fold,
// here up to 400,000 (`History::excerpt` in store/src/history/mod.rs), and the worker sorts them all again (`Named::new` in history/read.rs), as the
// key's memo stays behind. `Server::read_large` (store/src/serve/mod.rs) queues 512 such copies, of tens of megabytes each, and drops none whose
// time is up. So the queue is that of queued_wide_reads_fill_stores_memory, but one key and 20 reads a second are enough.
// CONTROL=1 reads a page of 500 fields, which the serving thread answers itself.
import { CONTROL, call, capMemory, deploy, end, neighbour, offer, phase, setting, up, useCores } from "./lib/load.mjs";

const STORE_MB = setting("STORE_MB", 1024);
useCores(3);
up(["--storage", "3", "--store-memory-mb", String(STORE_MB), "--cache-mb", "256"]);
const cap = capMemory(3 * STORE_MB, 8 * STORE_MB);
const app = deploy("app", `import { map, mutation, query } from "hence";
  const players = map("players");
  export const move = mutation((ctx) => { for (let i = 0; i < 100; i++) players.put(ctx, "game", "u" + Math.floor(Math.random() * 1e4), "x".repeat(40)); });
  export const count = query(async (ctx) => (await players.entries(ctx, "game", { ${CONTROL ? "limit: 500" : ""} })).length);`);
await neighbour();
offer("move", setting("RATE", 200), (i) => call(app, "move", { i }, i));
const calm = await phase("writes alone", 3);
if (calm.cold.bad || calm.cold.median > 50 || calm.move.bad) end(2, `This machine is too busy: ${calm.cold.text}; ${calm.move.text}`);
offer("count", setting("READS", 20), (i) => call(app, "count", { i }, i));
let last, seconds = 0;
for (; seconds < 60 && !cap.killed.length; seconds += 5) { const saw = await phase("with readers", 5); if (!cap.killed.length) last = saw; }
const lost = last.count.seen["503 unavailable"] ?? 0;
end(cap.killed.length || lost > last.count.good ? 1 : 0,
  `A storage node reached ${cap.peaks.storage} MB in ${seconds} s, with --store-memory-mb ${STORE_MB}. The map's last reads, with their median and longest times: ${last.count.text}. Another app's cold reads: ${calm.cold.text}, then ${last.cold.text}.`);
