#!/usr/bin/env node
// The promise: one app's load waits behind itself, and woken watches take a bounded share of the time. Needs 5 cores, and about 30 s.
//
// What happens: 80 clients each watch 256 queries of 190 keys, which is within the limits. One key that they read changes 20 times a second, and no
// result changes. There is no fault, and no 429. The gateway's thread is then full, and every call of every other app there takes hundreds of
// milliseconds in place of one, for as long as that key keeps changing. The machine's 12 executors meanwhile use half a core in all.
// What is right: other apps' calls stay quick, as they do when the same queries come in small batches.
// Cause: `Run::add_tags` (gateway/src/live/run.rs) sorts and goes through all the keys of the batch so far, once for each query, so a run costs the
// square of its size. `Live::poll` (live/mod.rs) does that for all the answers that have come in one turn, up to 1,024. Only the executors' time
// is counted against reruns (`Quota::begin_rerun`), so nothing slows them.
// CONTROL=1 gives the same queries to 1,280 clients, 16 each.
import { CONTROL, call, capMemory, command, deploy, end, gateways, neighbour, nodes, offer, outcome, phase, post, range, setting, sleep, tally, up, useCores } from "./lib/load.mjs";

const EACH = CONTROL ? 16 : 256, CLIENTS = (80 * 256) / EACH, EXECUTORS = setting("EXECUTORS", 12);
useCores(5);
up(["--storage", "3", "--serving", "1", "--store-memory-mb", "512", "--cache-mb", "256"]);
capMemory(3000, 6000);
const app = deploy("app", `import { counter, mutation, query } from "hence";
  const likes = counter("likes");
  export const like = mutation((ctx) => likes.add(ctx, "viral", 1));
  export const anyLiked = query(async (ctx, { list }) => (await likes.getMany(ctx, ["viral", ...Array.from({ length: 189 }, (_, i) => list + "/" + i)])).some((count) => count > 0));`);
await app.ok("like");
await command(["scale", "app", "--min", EXECUTORS, "--max", EXECUTORS]);
await neighbour();
const seen = {}, waits = async () => (await nodes()).find((it) => it.roles.includes("gateway")).gauges["gateway.waits"];
range(CLIENTS).forEach(async (client) => {
  await sleep((client * 4000) / CLIENTS);
  const queries = range(EACH).map((i) => ({ function: "anyLiked", args: { list: (client * EACH + i) % 256 } }));
  for (const headers = { "Hence-Wait": "300000", Authorization: `Bearer ${app.key}` }; ; ) {
    const answer = await post(`${gateways[0]}/v1/apps/app/watch`, JSON.stringify(queries), headers);
    tally(seen, outcome(answer));
    if (answer.status !== 200 && answer.status !== 204) { await sleep(500 + 1000 * Math.random()); continue; }
    answer.value?.forEach((it, i) => it && (queries[i].unless = it.digest));
    headers["Hence-Session"] = answer.headers["hence-session"];
  }
});
for (let tries = 0; !(seen[200] >= CLIENTS && (await waits()) >= CLIENTS); await sleep(1000)) if (++tries > 40) end(2, `The watches did not all begin: ${JSON.stringify(seen)}`);
await sleep(3000);
const idle = await phase("idle", 3);
if (idle.cold.bad || idle.cold.median > 20) end(2, `This machine is too busy: ${idle.cold.text}`);
offer("like", 20, (i) => call(app, "like", { i }));
await phase("changing", 3);
const { cold, add } = await phase("changing", 12);
end(cold.bad || cold.median > 80 ? 1 : 0, `Beside ${CLIENTS} clients with ${EACH} watches each, another app's reads, with their median and longest times, went from ${idle.cold.text} to ${cold.text}, and its writes from ${idle.add.text} to ${add.text}.`);
