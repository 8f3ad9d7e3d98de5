#!/usr/bin/env node
// Merges the drivers' reports that `scripts/overload` has left under a folder, and prints a line for each event.
//
//   scripts/overload.mjs FOLDER [--seconds]      with --seconds, a line for each second too
import { spawnSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { basename, join } from "node:path";

const [folder, wantsSeconds] = process.argv.slice(2);
/** The seconds at which each event's harm begins and ends. */
const CHANGES = [
  [/^(twice|five|cut-zone|.*-serving)$/, [5, 25]],
  [/-storage$/, [5, 13]],
  [/^cold$/, [8]],
  [/^destroy-store$/, [5]],
  [/^flood-/, [2, 12]],
  [/./, [0]],
];

const runs = new Map();
for (const file of readdirSync(folder, { recursive: true }).filter((name) => name.endsWith(".json"))) {
  const [event, start] = basename(file).split(".");
  runs.set(`${start} ${event}`, [...(runs.get(`${start} ${event}`) ?? []), join(folder, file)]);
}

const worst = (windows, figure) => Math.max(0, ...windows.map(figure)).toFixed(0);
const sum = (windows, figure) => windows.reduce((total, window) => total + figure(window), 0);

/** Describes the seconds from one change to the next. */
function describe(windows, peak) {
  const until = (test) => windows.findLastIndex(test) + 1;
  const isGood = (it) => it.within_limits;
  const recovery = windows.findIndex((_, at) => at + 5 <= windows.length && windows.slice(at, at + 5).every(isGood));
  const later = windows.slice(2);
  return [
    `${((100 * sum(windows, (it) => it.requests_per_s)) / windows.length / peak).toFixed(0)}% of the peak answered`,
    `${sum(windows, (it) => it.refused)} refused until ${until((it) => it.refused > 0)} s, ${sum(windows, (it) => it.lost)} lost`,
    recovery < 0 ? "limits never hold for 5 s" : `limits hold from ${recovery} s`,
    `${windows.filter((it) => !isGood(it)).length} of ${windows.length} s over them`,
    `reads' p99 ${worst(windows, (it) => it.reads.p99_answered)} ms (${worst(later, (it) => it.reads.p99_answered)} after 2 s)`,
    `429s' ${worst(later, (it) => it.refusals.p99_answered)} after 2 s`,
    `longest read ${worst(windows, (it) => it.reads.max_answered)}, write ${worst(windows, (it) => it.writes.max_answered)}, 429 ${worst(windows, (it) => it.refusals.max_answered)}`,
  ].join("; ");
}

for (const [name, files] of [...runs].sort()) {
  const merge = (...options) => spawnSync("hence", ["bench", "merge", "--no-limits", ...options, ...files], { encoding: "utf8" }).stdout;
  const { run, windows, failures, lanes_reported, drivers_were_the_limit } = JSON.parse(merge("--json"));
  const event = name.split(" ")[1];
  const verdict = failures.length > 0 ? `FAIL: ${failures.join("; ")}` : "no wrong answer";
  console.log(`${event}, peak ${run.rate}, ${lanes_reported} of ${run.lanes} threads: ${verdict}`);
  if (drivers_were_the_limit) console.log(`  drivers: ${drivers_were_the_limit}`);
  const [, changes] = CHANGES.find(([pattern]) => pattern.test(event));
  changes.forEach((from, index) => console.log(`  from ${from} s: ${describe(windows.slice(from, changes[index + 1]), run.rate)}`));
  if (event === "stairs") console.log(merge("--windows", "--widen", "5").split("\n\n")[0]);
  if (wantsSeconds) console.log(merge("--windows").split("\n\n")[0]);
}
