#!/usr/bin/env node
// The promise: service returns by itself after a pause. Needs 3 cores, and about 100 s.
//
// What happens: 20 queries a second each merge the same 5,000 feeds, to all of which 20 posts a second are appended. All is cached, and the
// cluster uses under one core. One serving node is paused for 3 s. From then on no such query is answered, at any gateway: they get 503 or 429
// for as long as that same load goes on. The caches hold a few hundred keys in place of 5,000, the stores take every core that they can get,
// and another app's cold reads take tens of times as long. A pause of a storage node (PAUSED=store) does the same, as does a burst (BURST=600).
// What is right: the caches fill again, as they did at the start, and the load that was light before is served.
// Cause: nobody reads the rows during the pause, so `Cache::apply` (cache/src/cache.rs) drops them all for their unread changes. Each query then
// fetches every key itself, as a flight's answer holds for no later snapshot of a busy key (fetch/src/reads.rs `resume_followers`). So some fetch is always
// under way, and each key's run of changes in `Expected` is never emptied. `Cache::take` charges each fill for that whole run, and `Read::finish`
// (subscription/src/watches.rs) stops caching after `MAX_MERGED_BYTES`, which is then about a hundred keys. Those are dropped unread before the rest come.
// Fetches that are past their 3 s add to the stores' work, as `Server::read_large` (store/src/serve/mod.rs) queues up to 512 and drops none.
// The cause is by reading, and fits the gauges. The same load recovers with CORES=9, with KEYS=1000 and with KIND=counter.
// CONTROL=1 leaves out the pause.
import { CONTROL, call, capMemory, deploy, each, end, log, nodes, outcome, processes, sleep, tally, up } from "./lib/local.mjs";
import { execSync } from "node:child_process";
import fs from "node:fs";

const setting = (name, value) => Number(process.env[name] ?? value);
const { KIND = "feed", PAUSED = "cache" } = process.env;
const KEYS = setting("KEYS", 5000), POSTS = setting("POSTS", 20), READS = setting("READS", 20), BURST = setting("BURST", 0), STORE_MB = setting("STORE_MB", 512), AFTER_S = setting("AFTER_S", 60);
// The cluster gets three cores, however many this has.
const allowed = execSync(`python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:${setting("CORES", 3)}], sep=",")'`).toString().trim();
execSync(`taskset -apc ${allowed} ${process.pid}`);
up(["--storage", "3", "--store-memory-mb", String(STORE_MB), "--cache-mb", String(setting("CACHE_MB", 512))]);
const cap = capMemory(4000, 12_000);
const app = deploy("app", `import { counter, feed, mutation, query } from "hence";
  const boxes = feed("boxes", { keep: 200, ordered: true }), counts = counter("counts"), ids = Array.from({ length: ${KEYS} }, (_, i) => "u" + i);
  export const post = mutation((ctx) => ${KIND === "feed" ? "boxes.appendMany(ctx, ids, ctx.now())" : "ids.forEach((id) => counts.add(ctx, id, 1))"});
  export const merged = query((ctx) => ${KIND === "feed" ? "boxes.mergeNewest(ctx, ids, 20)" : "counts.getMany(ctx, ids).then((all) => all.length)"});`);
const other = deploy("other", `import { query, counter } from "hence";
  const visits = counter("visits");
  export const cold = query((ctx) => visits.get(ctx, ctx.uuid()));`);
await other.ok("cold");

let seen = { post: {}, merged: {}, cold: {} }, slowestCold = 0;
const take = () => { const was = { ...seen, slowestCold }; seen = { post: {}, merged: {}, cold: {} }; slowestCold = 0; return was; };
(async () => { for (let i = 0; ; await sleep(100)) { const answer = await call(other, "cold", {}, i++); tally(seen.cold, outcome(answer)); slowestCold = Math.max(slowestCold, Math.round(answer.ms)); } })();
/** Makes calls at a rate, and does not wait for the last answers. */
function offer(fn, rate, seconds) {
  const began = Date.now();
  each(rate * seconds, 400, async (i) => {
    await sleep(began + (i * 1000) / rate - Date.now());
    if (Date.now() < began + 1000 * seconds) { const answer = await call(app, fn, { i }, i); tally(seen[fn], outcome(answer)); }
  });
  return sleep(1000 * seconds);
}
function threadSeconds() {
  const sums = {};
  for (const { pid } of processes()) try {
    for (const task of fs.readdirSync(`/proc/${pid}/task`)) {
      const [, name, rest] = fs.readFileSync(`/proc/${pid}/task/${task}/stat`, "utf8").match(/\((.*)\) (.*)/), [user, system] = rest.split(" ").slice(11, 13);
      sums[name] = (sums[name] ?? 0) + (Number(user) + Number(system)) / 100;
    }
  } catch {}
  return sums;
}
async function phase(name, rate, seconds) {
  const before = threadSeconds();
  await offer("merged", rate, seconds);
  const saw = take(), cores = Object.entries(threadSeconds()).map(([thread, used]) => [thread, (used - (before[thread] ?? 0)) / seconds]).filter(([, it]) => it > 0.1);
  const cached = (await nodes()).map((it) => it.gauges?.["cache.cached_keys"]).filter((it) => it !== undefined);
  log(name, JSON.stringify(saw), `cores: ${cores.map(([thread, it]) => `${thread} ${it.toFixed(1)}`).join(", ")}; cached keys ${cached}; largest node ${Math.max(...processes().map((it) => it.mb))} MB`);
  return saw;
}

offer("post", POSTS, 35 + AFTER_S);
await phase("warming", 2, 5);
const first = await phase("calm", READS, 15);
if ((first.merged[200] ?? 0) < 0.9 * READS * 15) end(2, `This machine is too busy: ${JSON.stringify(first)}`);
if (!CONTROL && !BURST) {
  const { pid } = (await nodes()).find((it) => it.roles.includes(PAUSED));
  process.kill(pid, "SIGSTOP");
  sleep(setting("PAUSE_S", 3) * 1000).then(() => process.kill(pid, "SIGCONT"));
}
await phase("the fault", BURST || READS, 15);
let last;
for (let seconds = 0; seconds < AFTER_S && !cap.killed.length; seconds += 15) last = await phase("after it", READS, 15);
const peak = cap.peaks.storage;
end((last.merged[200] ?? 0) < 0.5 * READS * 15 || cap.killed.length ? 1 : 0,
  `${READS} reads a second: ${JSON.stringify(first.merged)} before the fault, ${JSON.stringify(last.merged)} ${AFTER_S} s after it. A storage node reached ${peak} MB with --store-memory-mb ${STORE_MB}. ` +
  `Another app's slowest cold read: ${first.slowestCold} ms, then ${last.slowestCold}.`);
