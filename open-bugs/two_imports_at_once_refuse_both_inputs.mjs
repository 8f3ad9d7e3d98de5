#!/usr/bin/env node
// An import should resume, and refuse other input. Two `hence import`s of different files into one app begin together, with no fault.
// Mostly one wins. About one time in ten both fail with "an unfinished import of this app began with other lines: give it those", and then each
// file is refused so again, alone. The import stays open, which keeps out every other import and `hence delete`, until `--abort`.
// Right: one of the two files is taken, at once or when it is given again.
// Cause: both commands join the one unnamed import (control/src/imports.rs `Begin`), and each store keeps the first batch that reaches it
// (store/src/import/stager.rs `accept`), so stores come to hold different inputs.
// CONTROL=1 runs only one command in each round.
import { CONTROL, Cluster, end, say, write } from "./lib/clusters.mjs";
const cluster = new Cluster("cluster", 29000);
await cluster.up("--serving", 1, "--storage", 6);
await cluster.deploy("app", `import { query, register } from "hence"; const r = register("r"); export const get = query((ctx) => r.get(ctx, ""));`);
for (let round = 0; round < 40; round++) {
  const files = ["x", "y"].map((name) => write(name, Array.from({ length: 60_000 }, (_, i) => JSON.stringify({ family: "r", id: `${name}${i}`, value: `${round}`.padEnd(60) })).join("\n")));
  const ran = await Promise.all(files.slice(CONTROL ? 1 : 0).map((file) => cluster.cmd(["import", "app", file])));
  if (ran.some((it) => it.code === 0)) continue;
  const again = [];
  for (const file of files) again.push(await cluster.cmd(["import", "app", file]));
  say(`round ${round}:`, again.map((it) => it.all));
  if (again.every((it) => it.code !== 0)) end(1, "both imports failed, and neither file is taken afterwards");
}
end(0, "in each of 40 rounds one file was taken");
