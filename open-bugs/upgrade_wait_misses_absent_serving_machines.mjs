#!/usr/bin/env node
// versions.md: `hence upgrade wait` "returns once every node and member of etcd is up and has caught up", and guarantees.md: "A cluster goes
// on serving while it is upgraded ... a zone at a time".
// Each of three zones has a machine with the roles gateway and executor. They are restarted by the steps of versions.md, but fail to
// start again, here because of a flag that the program does not know. `hence upgrade wait` still says "The cluster is whole" after the
// first zone and after the second. So the roll goes on, and takes the last gateway down.
// Right: it does not return while a zone's serving machines are away, as it does not for any other node.
// Cause: a guest that leaves is dropped from the status at once (control/src/guests.rs), and `shortcoming` in commands/upgrade/roll.rs
// judges only the nodes that are listed. Nothing remembers how many there were.
// CONTROL=1: the machine in zone a is also a relay, so it is no guest.
import { CONTROL, HENCE, end, run, say } from "./lib/clusters.mjs";
import { Machines } from "./lib/machines.mjs";

const cluster = new Machines("cluster", "127.1.0"), zones = ["a", "b", "c"];
await cluster.init("--ledgers", 1);
zones.forEach((zone, at) => cluster.join(1 + at, zone, "controller,storage"));
const serving = zones.map((zone, at) => cluster.join(11 + at, zone, CONTROL && at === 0 ? "gateway,executor,relay" : "gateway,executor"));
await cluster.must(["found"]);
await cluster.until("not all have joined", (status) => status.nodes.filter((it) => it.up).length === 6);
await cluster.deploy("app", `import { query } from "hence";\nexport const ping = query(() => 1);`);
await cluster.must(["call", "app", "ping", "{}"]);
await cluster.must(["upgrade", "wait", "--settle-s", 1]);

const passed = [];
for (const [at, zone] of zones.entries()) {
  await serving[at].stop("SIGTERM");
  if ((await run(HENCE, ["join", "--dir", cluster.dir, "--a-flag-that-has-gone"])).code === 0) end(2, "the node has started");
  const waited = await cluster.cmd(["upgrade", "wait", "--timeout-s", 15]);
  say(`zone ${zone}:`, waited.code, waited.all);
  if (waited.code !== 0) break;
  passed.push(zone);
}
const { code } = await cluster.cmd(["call", "app", "ping", "{}"], { timeout: 10_000 });
const told = passed.length ? `called the cluster whole after zones ${passed.join(" and ")}` : "stopped the roll";
end(passed.length ? 1 : 0, `no serving machine came back, and \`hence upgrade wait\` ${told}; a call then ${code === 0 ? "succeeded" : "failed"}`);
