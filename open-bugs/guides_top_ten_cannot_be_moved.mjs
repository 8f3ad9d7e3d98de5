#!/usr/bin/env node
// offline-export.md: jobs are imported into "a new app that is stopped", and "If a timer of yours schedules jobs, deploy it only once
// the app is stopped."
//
// What happens: an app has the timer of modelling.md's top ten, which schedules a job, and a reminder that waits. It is moved to a new cluster.
// `hence scale --max 0` before the deploy fails: "there is no app named shop: `hence deploy` it first". After the deploy it is too late, as
// `every` first runs at the deploy: the import is refused, and the app's name is spoilt until `hence delete`. So neither order works.
// The only way is to deploy other code under that name first, which the manual does not say.
//
// What is right: one of the two orders works, or the manual gives the steps with other code, which this case then follows.
// The app moves if it has no such timer (CONTROL=1).
//
// Cause: `hence scale` needs a deployed app, and `hence deploy` has no way to make an app stopped.
import fs from "node:fs";
import { CONTROL, Cluster, at, end, filesOf, say, sleep } from "./lib/clusters.mjs";

const code = `import { counter, mutation } from "hence";
const runs = counter("runs");
export const copyScores = mutation({ access: "internal", guard: "list" }, (ctx) => runs.add(ctx, "copies", 1));
${CONTROL ? "" : `export const rank = mutation({ access: "internal", every: 2000 }, (ctx) => void ctx.schedule(copyScores, { list: "all" }));`}
export const remind = mutation({ access: "internal" }, (ctx) => runs.add(ctx, "reminders", 1));
export const order = mutation((ctx) => ctx.schedule(remind, {}, { at: ctx.now() + 86_400_000 }));`;
const [old, next] = [new Cluster("old", 28000), new Cluster("new", 28400)];
for (const it of [old, next]) await it.up("--serving", 1, "--storage", 3);
await old.deploy("shop", code);
await (await old.client("shop")).ok("order");
await old.must(["export", "shop", at("out")]);

const manual = ["offline-export", "exporting"].map((it) => fs.readFileSync(`docs/operate/${it}.md`, "utf8")).join().replace(/\s+/g, " ");
if (/(without|with no) (that|the|its|those|your) timers?|an empty app|a stub/.test(manual)) await next.deploy("shop", code.replace(/.*every:.*/, ""));
const early = await next.cmd(["scale", "shop", "--max", 0]);
say("stopping it first:", early.all);
await next.deploy("shop", code);
await sleep(2000); // The time to type the next command.
await next.must(["scale", "shop", "--max", 0]);
const imported = await next.cmd(["import", "shop", ...filesOf(at("out"))]);
if (imported.code && !/has run jobs/.test(imported.all)) end(2, `not set up: ${imported.all}`);
end(imported.code ? 1 : 0, imported.code ? `stopping it first gave "${early.all}", and stopping it after the deploy "${imported.all.replace(/.*line \d+: /, "").slice(0, 70)}"` : imported.all);
