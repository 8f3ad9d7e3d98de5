#!/usr/bin/env node
// Merges the drivers' reports that `scripts/overload` has left under a folder, and prints a line for each event.
//
//   scripts/overload.mjs FOLDER [--seconds]      with --seconds, a line for each second too
import { spawnSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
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
const paths = readdirSync(folder, { recursive: true });
for (const file of paths.filter((name) => name.endsWith(".json"))) {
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

/** Reads what `record_cpu` wrote: for each Unix second, the machine's ticks so far, and each role's. */
function readCpu(path) {
  const [samples, threads, roles] = [new Map(), new Map(), {}];
  for (const block of readFileSync(join(folder, path), "utf8").split(/^second /m).slice(1)) {
    const [head, ...lines] = block.trim().split("\n");
    const [second, kind, cores, , ...ticks] = head.split(/ +/);
    const [user, nice, system, , , irq, softirq, steal] = ticks.map(Number);
    for (const [id, used, name] of lines.map((line) => line.split(" "))) {
      // Threads are named after their roles, but an executor's keep the program's name.
      const role = name === "hence" ? "executor" : name.replace(/-?\d+$/, "");
      roles[role] = (roles[role] ?? 0) + Math.max(0, used - (threads.get(id) ?? 0));
      threads.set(id, Number(used));
    }
    samples.set(Number(second), { kind, cores: Number(cores), busy: user + nice + system + irq + softirq, steal, roles: { ...roles } });
  }
  return samples;
}

/** Says what the machines spent from one Unix second to another, at that many requests a second. */
function describeCpu(machines, from, to, rate) {
  const spent = machines.filter((samples) => samples.has(from) && samples.has(to)).map((samples) => {
    const [first, last] = [samples.get(from), samples.get(to)];
    // A tick is a hundredth of a second, so this is in cores.
    const use = (ticks) => ((ticks(last) ?? 0) - (ticks(first) ?? 0)) / 100 / (to - from);
    const roles = Object.keys(last.roles).map((role) => [role, use((it) => it.roles[role])]);
    return { ...last, busy: use((it) => it.busy), steal: use((it) => it.steal), roles };
  });
  const micros = (cores) => ((cores * 1e6) / rate).toFixed(1);
  const cluster = spent.filter(({ kind }) => kind !== "driver");
  const roles = new Map();
  for (const [role, cores] of cluster.flatMap((it) => it.roles)) roles.set(role, (roles.get(role) ?? 0) + cores);
  const byRole = [...roles].filter(([, cores]) => micros(cores) >= 0.5).sort(([, one], [, other]) => other - one);
  const byKind = [...new Set(spent.map(({ kind }) => kind))].sort().map((kind) => {
    const alike = spent.filter((it) => it.kind === kind);
    const percent = (part) => ((100 * sum(alike, part)) / sum(alike, (it) => it.cores)).toFixed(0);
    const busiest = worst(alike, (it) => (100 * it.busy) / it.cores);
    return `${kind} ${percent((it) => it.busy)}% busy (busiest ${busiest}%), ${percent((it) => it.steal)}% stolen`;
  });
  const cores = sum(cluster, (it) => it.cores);
  return [
    `${rate.toFixed(0)} requests/s on ${cores} cores is ${(rate / cores).toFixed(0)} a core; ${byKind.join("; ")}`,
    `µs a request: ${micros(sum(cluster, (it) => it.busy))} on whole machines; ${byRole.map(([role, used]) => `${role} ${micros(used)}`).join(", ")}`,
  ].join("\n    ");
}

for (const [name, files] of [...runs].sort()) {
  const merge = (...options) => spawnSync("hence", ["bench", "merge", "--no-limits", ...options, ...files], { encoding: "utf8" }).stdout;
  const { run, windows, failures, lanes_reported, drivers_were_the_limit } = JSON.parse(merge("--json"));
  const [start, event] = name.split(" ");
  const verdict = failures.length > 0 ? `FAIL: ${failures.join("; ")}` : "no wrong answer";
  console.log(`${event}, peak ${run.rate}, ${lanes_reported} of ${run.lanes} threads: ${verdict}`);
  if (drivers_were_the_limit) console.log(`  drivers: ${drivers_were_the_limit}`);
  const [, changes] = CHANGES.find(([pattern]) => pattern.test(event));
  changes.forEach((from, index) => console.log(`  from ${from} s: ${describe(windows.slice(from, changes[index + 1]), run.rate)}`));
  const machines = paths.filter((path) => basename(path).startsWith(`${event}.${start}.`) && path.endsWith(".cpu")).map(readCpu);
  if (machines.length > 0) {
    console.log(merge("--windows", "--widen", "5"));
    const step = event === "stairs" ? 10 : 30;
    for (let from = 0; from < windows.length; from += step) {
      const part = windows.slice(from, from + step);
      const rate = sum(part, (it) => it.requests_per_s) / part.length;
      console.log(`  from ${from} s: ${describeCpu(machines, Number(start) + from, Number(start) + from + part.length, rate)}`);
    }
  }
  if (wantsSeconds) console.log(merge("--windows").split("\n\n")[0]);
}
