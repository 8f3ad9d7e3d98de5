#!/usr/bin/env node
// The promise: a flood of one route crowds out no other, and service goes on. Needs 4 cores, and about 30 s.
//
// What happens: 400 visitors each post 1 MB to one route. Each waits for its answer, and for a second more after a 429. There is no fault. The
// gateway, which serves four such visitors at 200 uploads a second, now serves 4 a second. Another route's requests take over a second in place of
// 2 ms, and another app's calls hundreds of milliseconds. It takes a serving machine with four cores or fewer, where the gateway has no HTTP threads.
// The same bodies as calls to an open mutation (TO=call) are served at 110 a second, and delay the others by 20 ms.
// What is right: the gateway goes on serving about as many uploads as it can, refuses the rest cheaply, and other routes stay quick.
// Cause: a refusal costs the gateway's one thread as much as an answer does. `Calls::start_route` (gateway/src/http/calls.rs) turns every body into
// Base64 and then into JSON, and `check_arguments` (gateway/src/call.rs) parses that JSON twice, all before `Fairness::hold_back` refuses it.
// A turn does that for every connection that is ready, so it lasts hundreds of milliseconds. Each answer then counts as having queued, which narrows
// the visitors' window to one call a turn (`Fairness::finished`). That last step is by reading.
// CONTROL=1 has four visitors.
import { CONTROL, background, capMemory, deploy, end, gateways, must, neighbour, offer, phase, post, setting, up, useCores } from "./lib/load.mjs";

const CLIENTS = CONTROL ? 4 : setting("CLIENTS", 400), BYTES = setting("BYTES", 1e6), TO = setting("TO", "route");
useCores(setting("CORES", 4));
up(["--storage", "3", "--serving", "1", "--store-memory-mb", "512", "--cache-mb", "256"]);
capMemory(4000, 8000);
deploy("app", `import { counter, mutation, route } from "hence";
  const counts = counter("counts");
  export const upload = route.post("/upload", (ctx, { bytes }) => (counts.add(ctx, "bytes", bytes.length), { status: 200 }));
  export const ping = route.post("/ping", (ctx) => (counts.add(ctx, "pings", 1), { status: 200 }));
  export const send = mutation({ access: "anyone" }, (ctx, { text }) => counts.add(ctx, "bytes", text.length));`);
const site = must(["routes", "app", "--url"]).replace(/\/$/, "");
await neighbour();
offer("ping", 10, () => post(`${site}/ping`, "", { "X-Forwarded-For": "203.0.113.1" }));
const calm = await phase("calm", 3);
if (calm.cold.bad || calm.ping.bad || calm.cold.median > 20) end(2, `This machine is too busy: ${calm.cold.text}; ${calm.ping.text}`);
// The flood has a process of its own, so that it delays no other client.
let uploads = {};
const url = TO === "route" ? `${site}/upload` : `${gateways[0]}/v1/apps/app/call/send`;
background(process.execPath, [`${import.meta.dirname}/lib/upload.mjs`, url, CLIENTS, BYTES], { stdio: ["ignore", "pipe", "inherit"] }).stdout.on("data", (lines) => {
  for (const line of String(lines).trim().split("\n")) for (const [status, count] of Object.entries(JSON.parse(line))) uploads[status] = (uploads[status] ?? 0) + count;
});
await phase("flood", 5);
uploads = {};
const { cold, ping } = await phase("flood", 15);
end(cold.bad || ping.bad || Math.max(cold.median, ping.median) > 250 ? 1 : 0,
  `${CLIENTS} uploaders got ${JSON.stringify(uploads)} in 15 s. Another route, with its median and longest times, went from ${calm.ping.text} to ${ping.text}, and another app from ${calm.cold.text} to ${cold.text}.`);
