#!/usr/bin/env node
// disk-space.md: "A full cluster answers reads", and a node "that starts on a full disk serves". The changelog says that calls wait while
// old expiries are converted, but not that this needs room.
//
// What happens: something else fills the disk under a cluster of 6e8331e6, which then refuses deletes too, and answers reads. `hence upgrade` says
// "Serving on this build". From then on an app that has 20,000 expiries answers no read, for as long as the disk is full. Nor does an app with none, as it
// waits behind that one.
//
// What is right: its reads are answered, as when no app has an expiry (CONTROL=1). Or the upgrade is refused, and the old release goes on serving.
//
// Cause: gateways start no call of an app until `Conversion::run` (crates/hence/src/commands/old_expiries.rs) has saved its records, and
// `Room::admits` (crates/wire/src/space.rs) refuses those once room is `Exhausted`, which they themselves bring about again after
// the restart. It lets imports' records through, but not these.
// It needs OLD, the program of 6e8331e6, and a mount namespace of its own.
import { execSync } from "node:child_process";
import fs from "node:fs";
import { CONTROL, Cluster, HENCE, OLD, at, end, run, say, sleep } from "./lib/clusters.mjs";

if (!OLD) end(2, "OLD must name the program of 6e8331e6");
fs.mkdirSync(at("disk"));
execSync(`mount -t tmpfs -o size=1000m none ${at("disk")}`);
const cluster = new Cluster("cluster", 28000, OLD), mounts = [at("disk")];
process.prependListener("exit", () => execSync(`${cluster.program} down --dir ${cluster.dir}; umount -l ${mounts.join(" ")}`, { stdio: "ignore" }));
await cluster.up("--serving", 1, "--storage", 3, "--store-memory-mb", 32, "--disk-reserve-mb", 64);
// Only the storage nodes are on the disk that fills.
const storage = (await cluster.status()).nodes.filter((it) => it.roles.includes("store"));
await cluster.must(["down"]);
for (const { id, dir } of storage) {
  execSync(`cp -a ${dir} ${at("disk", id)} && mount --bind ${at("disk", id)} ${dir}`);
  mounts.unshift(dir);
}
await cluster.up();
const apps = {};
for (const name of ["dated", "plain"]) {
  await cluster.deploy(name, `import { mutation, query, register } from "hence";
const codes = register("codes");
export const issue = mutation((ctx, { from, dated }) => {
  for (let n = from; n < from + 500; n++) { codes.put(ctx, "user" + n, 1); if (dated) codes.clear(ctx, "user" + n, { at: ctx.now() + 3600_000 }); }
});
export const discard = mutation((ctx, { count = 1 }) => { while (count--) codes.delete(ctx, ctx.uuid()); });
export const code = query((ctx) => codes.get(ctx, "user0"));`);
  apps[name] = await cluster.client(name);
  for (let from = 0; from < 20_000; from += 500) await apps[name].ok("issue", { from, dated: name == "dated" && !CONTROL });
}
const filler = run("sh", ["-c", `while :; do cat /dev/zero >> ${at("disk/other")}; sleep 0.02; done 2> /dev/null`]);
for (let began = Date.now(), taken = began; Date.now() - taken < 2000; ) {
  if ((await apps.plain.call("discard", { count: 100 })).status != 507) taken = Date.now();
  await sleep(50);
  if (taken - began > 70_000) end(2, "deletes are still taken");
}
if ((await apps.dated.ok("code")) != 1) end(2, "the old release answers no read");
cluster.program = HENCE;
const upgrade = await cluster.cmd(["upgrade"], { timeout: 60_000 }), began = Date.now();
say(upgrade.all);
const [dated, plain] = await Promise.all(["dated", "plain"].map((name) => apps[name].retried("code", {}, undefined, 30_000)));
const waited = Math.round((Date.now() - began) / 1000);
say((await cluster.cmd(["status"])).all.split(" | ").filter((it) => /warn|wait|serving:/i.test(it)).join(" | "));
filler.child.kill();
await sleep(200);
fs.rmSync(at("disk/other"));
const later = await apps.dated.retried("code", {}, undefined, 30_000);
end(dated.status == 200 && plain.status == 200 ? 0 : 1, `the upgrade exited ${upgrade.code}; after ${waited} s a read got ${dated.status} ${dated.text.slice(0, 120)}, one of an app with no expiry got ${plain.status}, and once there was room it got ${later.status}`);
