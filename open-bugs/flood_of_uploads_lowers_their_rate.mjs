#!/usr/bin/env node
// An overload should get 429 for its excess, and have the rest served.
//
// What happens: 400 clients each post 1 MB to a route again and again, and fewer are served a second than with four clients. It takes no fault.
//
// What is right: the flood is served at 80% or more of the four clients' rate. CONTROL=1 has four clients both times.
//
// Likely cause: the gateway's threads read and drop the bodies that it refuses. It needs three cores, as the clients get one to themselves.
import { execSync } from "node:child_process";
import { CONTROL, Cluster, end, post, sleep } from "./lib/clusters.mjs";

const SECONDS = 10, BODY = Buffer.alloc(1 << 20, "x");
const cores = String(execSync("python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:3])'")).trim().split(" ");
if (cores.length < 3) end(2, "it needs three cores");
execSync(`taskset -apc ${cores.slice(1).join()} ${process.pid}`);
const cluster = new Cluster("cluster", 28000);
await cluster.up("--serving", 1, "--storage", 3);
await cluster.deploy("app", `import { route } from "hence";
export const upload = route.post("/upload", (ctx, { bytes }) => ({ body: String(bytes.length) }));`);
await cluster.must(["scale", "app", "--min", 2, "--max", 2]);
const url = `${await cluster.must(["routes", "app", "--url"])}/upload`;
execSync(`taskset -apc ${cores[0]} ${process.pid}`);

/** How many uploads are served a second. A client that is refused waits for 100 ms. */
async function rate(clients) {
  let served = 0;
  const until = Date.now() + SECONDS * 1000;
  await Promise.all(Array.from({ length: clients }, async () => {
    while (Date.now() < until) {
      if ((await post(url, BODY, {})).status !== 200) await sleep(100);
      else if (Date.now() < until) served++;
    }
  }));
  return served / SECONDS;
}

await rate(4);
const calm = await rate(4), [cpu, began] = [process.cpuUsage(), performance.now()], flooded = await rate(CONTROL ? 4 : 400);
const { user, system } = process.cpuUsage(cpu), busy = Math.round((user + system) / 10 / (performance.now() - began));
if (busy > 85) end(2, `the clients took ${busy}% of their core, so they may be the limit`);
if (calm < 10) end(2, `four clients had only ${calm} uploads served a second`);
end(flooded >= 0.8 * calm ? 0 : 1, `${calm} uploads were served a second with four clients, and then ${flooded} with ${CONTROL ? 4 : 400}, who took ${busy}% of their core`);
