#!/usr/bin/env node
// The promise: a flooded store shares its time, a function's flood waits behind itself, and memory is bounded. Needs 3 cores, and about 80 s.
//
// What happens: 200 queries a second each merge the same 5,000 feeds, to all of which 20 posts a second are appended. That is an overload, and most
// get 429. But the stores grow to two or three times --store-memory-mb, while they count half of it, and no query at all is answered after the first
// seconds. Another app's cold reads, which took 2 ms, take seconds. There is no fault.
// What is right: the stores stay near their setting, as they do with no queries, and refuse what they have no room for.
// Cause: for each read that goes to a worker, the serving thread copies all the recent changes of all its keys (`History::excerpt`, from `Server::read` in
// store/src/serve/mod.rs), here megabytes. `Server::read_large` queues 512 of those, and `for_workers` 4,096: both by count, and neither by bytes. The
// large lane is first come, first served, and neither `Server::cancel` nor a deadline removes a read from it.
// CONTROL=1 leaves out the queries.
import { CONTROL, call, capMemory, deploy, each, end, log, nodes, outcome, sleep, tally, up } from "./lib/local.mjs";
import { execSync } from "node:child_process";

const setting = (name, value) => Number(process.env[name] ?? value);
const FEEDS = setting("FEEDS", 5000), WRITES = setting("WRITES", 20), READS = CONTROL ? 0 : setting("READS", 200), SECONDS = setting("LOAD_S", 60), STORE_MB = setting("STORE_MB", 512);
// The cluster gets three cores, however many this has.
const allowed = execSync(`python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:3], sep=",")'`).toString().trim();
execSync(`taskset -apc ${allowed} ${process.pid}`);
up(["--storage", "3", "--store-memory-mb", String(STORE_MB), "--cache-mb", String(setting("CACHE_MB", 128))]);
const cap = capMemory(setting("MOST_MB", 3000), 3 * setting("MOST_MB", 3000));
const app = deploy("app", `import { feed, mutation, query } from "hence";
  const boxes = feed("boxes", { keep: 200, ordered: ${setting("ORDERED", 1) === 1} }), ids = Array.from({ length: ${FEEDS} }, (_, i) => "u" + i);
  export const post = mutation((ctx) => boxes.appendMany(ctx, ids, ctx.now() - Math.floor(Math.random() * ${setting("LATE", 5000)})));
  export const merged = query((ctx) => boxes.mergeNewest(ctx, ids, 20));`);
const other = deploy("other", `import { query, counter } from "hence";
  const visits = counter("visits");
  export const cold = query((ctx) => visits.get(ctx, ctx.uuid()));`);
await other.ok("cold");

const seen = { post: {}, merged: {}, cold: {} }, began = Date.now();
let history = 0;
(async () => { for (let i = 0; ; await sleep(100)) tally(seen.cold, outcome(await call(other, "cold", {}, i++))); })();
(async () => {
  for (;; await sleep(5000)) {
    const bytes = Math.max(...(await nodes()).map((node) => node.gauges?.["store.history_bytes"] ?? 0));
    history = Math.max(history, Math.round(bytes / 2 ** 20));
    log(JSON.stringify(seen), `a store's history ${Math.round(bytes / 2 ** 20)} MB; peaks`, JSON.stringify(cap.peaks));
  }
})();
const isOver = () => cap.killed.length > 0 || Date.now() > began + SECONDS * 1000;
const paced = (fn, rate) => each(rate * SECONDS, 200, async (i) => {
  if (isOver()) return;
  await sleep(began + (i * 1000) / rate - Date.now());
  tally(seen[fn], outcome(await call(app, fn, {}, i)));
});
await Promise.all([paced("post", WRITES), paced("merged", READS)]);
end(cap.peaks.storage > 1.5 * STORE_MB ? 1 : 0, `With --store-memory-mb ${STORE_MB}, a storage node reached ${cap.peaks.storage} MB in ${Math.round((Date.now() - began) / 1000)} s` +
  `${cap.killed.length ? ", and was killed there" : ""}, while it counted at most ${history} MB of history. ${JSON.stringify(seen)}`);
