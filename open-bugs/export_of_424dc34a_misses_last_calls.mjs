#!/usr/bin/env node
// An app that is stopped, exported and imported should keep every write that was acknowledged.
//
// What happens: the old cluster runs 424dc34a, and its operator stops and exports the app with that release's own program. A call that was still
// running gets 200 after the export's snapshot. This release imports the export, and the write is gone. It takes no fault.
//
// What is right: the new cluster has the write, as when this release's program makes the export (CONTROL=1), or the import refuses.
//
// Cause: that release's export does not wait for running calls, and its files do not show that any were. It needs LAST, the program of 424dc34a.
import path from "node:path";

import { CONTROL, Cluster, HENCE, at, end, filesOf, sleep } from "./lib/clusters.mjs";

if (!process.env.LAST) end(2, "LAST must name the program of 424dc34a");
const [old, next] = [new Cluster("old", 28000, path.resolve(process.env.LAST)), new Cluster("new", 28400)];
for (const cluster of [old, next]) {
  await cluster.up("--serving", 1, "--storage", 3);
  await cluster.deploy("shop", `import { mutation, query, register } from "hence";
const orders = register("orders");
export const order = mutation(async (ctx) => { for (let n = 0; n < 4000; n++) await orders.get(ctx, ctx.uuid()); orders.put(ctx, "last", 1); });
export const last = query((ctx) => orders.get(ctx, "last"));`);
}
const call = (await old.client("shop")).call("order");
await sleep(200);
if (CONTROL) old.program = HENCE;
await old.must(["scale", "shop", "--max", 0]);
await old.must(["export", "shop", at("out")]);
const { status } = await call;
if (status != 200) end(2, `the call got ${status}`);
const imported = await next.cmd(["import", "shop", ...filesOf(at("out"))]);
if (imported.code) end(0, `the import refused: ${imported.all}`);
const last = await (await next.client("shop")).ok("last");
end(last == 1 ? 0 : 1, `the call got 200, and the new cluster has ${last} for its write`);
