#!/usr/bin/env node
// By the limits in live-queries.md, a watch holds 100 bytes a key, an app's hold 512 MiB, and memory is bounded. Needs 5 cores and up to 5 GB, and about a minute.
//
// What happens: a serving machine has 12 executors, and 4,000 clients each watch a query that reads 500 keys. One key, which all of them read, changes
// 20 times a second. There is no fault. The serving node then grows by about 100 MB a second, for as long as that key keeps changing, while the
// number of waits and the cache stay as they were. So it does with 8 executors, and with 1,000 watches of 2,100 keys, but not with 10,000 of 90.
// Its gateway, its cache and its agent serve every app on that machine.
// What is right: the node stays about as large as it was while the same watches were idle.
// Cause: each rerun sends the cache server its whole read set again, and `Waits::end` (cache-server/src/waits.rs) puts the last one in `lingering`.
// `Waits::poll` lets go of only `PIECE` (2,048) of those keys in a turn, however many `Waits::begin` has taken in that turn. Reruns are paced by the
// executors' time alone (gateway/src/live/quota.rs), and a key costs the cache's one thread more than it costs an executor. So with enough
// executors that thread is full, each turn takes in more than it lets go of, and `lingering` and the keys' `sleepers` grow without bound.
// CONTROL=1 changes a key that no watch reads.
import { CONTROL, call, capMemory, command, deploy, end, log, neighbour, nodes, offer, outcome, phase, range, setting, sleep, tally, up, useCores } from "./lib/load.mjs";

const WAITS = setting("WAITS", 4000), KEYS = setting("KEYS", 500), EXECUTORS = setting("EXECUTORS", 12), SECONDS = setting("SECONDS_", 40);
useCores(setting("CORES", 5));
up(["--storage", "3", "--serving", "1", "--store-memory-mb", "512", "--cache-mb", "256"]);
const cap = capMemory(4500, 8000);
const app = deploy("app", `import { counter, mutation, query } from "hence";
  const likes = counter("likes");
  export const like = mutation((ctx, { id }) => likes.add(ctx, id, 1));
  export const anyLiked = query(async (ctx, { user }) => {
    const ids = Array.from({ length: ${KEYS - 1} }, (_, i) => String((user * 7919 + i * 31) % 200_000));
    return (await likes.getMany(ctx, ["viral", ...ids])).some((count) => count > 0);
  });`);
await app.ok("like", { id: "viral" });
if (EXECUTORS) await command(["scale", "app", "--min", EXECUTORS, "--max", EXECUTORS]);
await neighbour();
const seen = {}, gauge = async (name) => (await nodes()).find((it) => it.roles.includes("cache")).gauges[name];
range(WAITS).forEach(async (user) => {
  await sleep((user * 5000) / WAITS);
  for (const headers = { "Hence-Wait": "300000" }; ; ) {
    const answer = await call(app, "anyLiked", { user }, 0, headers);
    tally(seen, outcome(answer));
    if (answer.status === 200 || answer.status === 204) Object.assign(headers, { "Hence-Session": answer.headers["hence-session"], "Hence-Unless": answer.headers["hence-digest"] });
    else await sleep(500 + 1000 * Math.random());
  }
});
for (let tries = 0; !((await gauge("gateway.waits")) >= WAITS && seen[200] >= WAITS); await sleep(1000)) if (++tries > 40) end(2, `The watches did not all begin: ${JSON.stringify(seen)}`);
const idle = await phase("idle", 3);
offer("like", 20, (i) => call(app, "like", { id: CONTROL ? "unwatched" : "viral" }, i));
const sizes = [];
let last;
for (let seconds = 0; seconds < SECONDS && !(sizes.at(-1) > 2500); seconds += 10) {
  const saw = await phase("changing", 10);
  if (cap.killed.length) end(1, `The serving node grew from ${idle.most.serving} MB with ${WAITS} idle watches to ${cap.killed[0].mb} MB within ${seconds + 10} s, and was ended.`);
  sizes.push((last = saw).most.serving);
}
log(JSON.stringify(seen), "reruns:", await gauge("gateway.wait_reruns_total"));
// The first 20 s may fill what holds keys for a while.
end(sizes.at(-1) > 2500 || sizes.at(-1) - sizes[1] > 500 ? 1 : 0,
  `The serving node had ${idle.most.serving} MB with ${WAITS} idle watches, and then each 10 s: ${sizes.join(", ")} MB. It has ${await gauge("gateway.waits")} waits. Another app's cold reads: ${idle.cold.text}, then ${last.cold.text}.`);
