#!/usr/bin/env node
// No request should wait 15 s. The changelog allows a wait while old expiries are converted, and gives no length.
//
// What happens: an app of 6e8331e6 has two million keys with dates, all an hour away. After `hence up` of this release says "Serving", the app answers
// no call, even a read of a key with no date, until every expiry has been converted. It takes no fault.
//
// What is right: that read is answered within 15 s of the command's return, as when the keys have no dates (CONTROL=1).
//
// Cause: gateways start no call of an app until `Conversion::run` (crates/hence/src/commands/old_expiries.rs) has ended. The stores must take in
// a date for each key first. It needs OLD, the program of 6e8331e6.
import { CONTROL, Cluster, HENCE, OLD, end, say } from "./lib/clusters.mjs";

if (!OLD) end(2, "OLD must name the program of 6e8331e6");
const KEYS = 2_000_000, BATCH = 500, cluster = new Cluster("cluster", 28000, OLD);
await cluster.up("--serving", 1, "--storage", 3, "--store-memory-mb", 256, "--cache-mb", 64);
await cluster.deploy("app", `import { mutation, query, register } from "hence";
const codes = register("codes"), names = register("names");
export const issue = mutation((ctx, { from, at }) => { for (let n = from; n < from + ${BATCH}; n++) { codes.put(ctx, "user" + n, 1); if (at) codes.clear(ctx, "user" + n, { at }); } });
export const name = query((ctx) => names.get(ctx, "ann"));`);
const app = await cluster.client("app"), at = CONTROL ? 0 : Date.now() + 3600_000;
let from = 0;
await Promise.all([0, 1, 2, 3].map(async () => { while (from < KEYS) await app.on(cluster).ok("issue", { from: (from += BATCH) - BATCH, at }); }));
await cluster.must(["down"]);
cluster.program = HENCE;
say(await cluster.must(["up", "--detach"]));
const began = Date.now(), { status } = await app.retried("name", {}, undefined, 60_000), waited = (Date.now() - began) / 1000;
end(status == 200 && waited < 15 ? 0 : 1, `${waited.toFixed(1)} s after the upgraded cluster said that it served, a read of a key with no date got ${status}`);
