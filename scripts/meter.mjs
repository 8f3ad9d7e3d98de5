// Says what a local cluster spent on a run of `hence bench`, in each window and in all. See scripts/measure.
//
//   hence bench run --json --start-at SECONDS ... | node scripts/meter.mjs PID...
//
// It samples these processes and all their descendants on every whole second until its input ends. The
// input says when each window was, and how many requests were answered in it.
import { readdirSync, readFileSync } from "node:fs";
import { text } from "node:stream/consumers";

/** Finding a process's share of memory walks its page tables, which can delay it, so that is done seldom. */
const MEMORY_EVERY_S = 30;
/** Linux reports a process's CPU time in hundredths of a second. */
const MICROS_A_TICK = 10_000;

const roots = process.argv.slice(2);
/** Running totals by Unix second. Each maps "cpu", "read", "written" and "role NAME" to an amount. */
const totals = new Map();
/** Megabytes by Unix second. */
const memory = new Map();
const running = new Map();
let counters = new Map();

/** A process or thread may end at any moment, and then reads as empty. */
function attempt(read, path, otherwise) {
  try {
    return read(path, "utf8");
  } catch {
    return otherwise;
  }
}
const file = (path) => attempt(readFileSync, path, "");
const folder = (path) => attempt(readdirSync, path, []);
const field = (lines, name) => Number(lines.match(new RegExp(`^${name}:\\s*(\\d+)`, "m"))?.[1] ?? NaN);

/** The cluster's processes, executors that have been replaced included, with their CPU time in µs. */
function processes() {
  const all = folder("/proc")
    .filter((pid) => /^\d+$/.test(pid))
    .map((pid) => {
      const stat = file(`/proc/${pid}/stat`).split(") ").at(-1).split(" ");
      return { pid, parent: stat[1], micros: (Number(stat[11]) + Number(stat[12])) * MICROS_A_TICK };
    });
  const found = new Set(all.filter(({ pid }) => roots.includes(pid)));
  for (const { pid } of found) all.filter(({ parent }) => parent === pid).forEach((child) => found.add(child));
  return [...found];
}

function sample(second) {
  const before = counters;
  counters = new Map();
  const count = (name, source, reading) => {
    if (Number.isNaN(reading)) return;
    counters.set(source, reading);
    running.set(name, (running.get(name) ?? 0) + Math.max(0, reading - (before.get(source) ?? 0)));
  };
  for (const { pid, micros } of processes()) {
    const io = file(`/proc/${pid}/io`);
    count("cpu", `${pid} cpu`, micros);
    count("read", `${pid} read`, field(io, "read_bytes"));
    count("written", `${pid} written`, field(io, "write_bytes"));
    for (const thread of folder(`/proc/${pid}/task`)) {
      // Threads are named after their roles, but an executor's keep the program's name.
      const [name] = file(`/proc/${pid}/task/${thread}/comm`).split(/[- \n]/);
      const nanos = parseInt(file(`/proc/${pid}/task/${thread}/schedstat`));
      count(`role ${name === "hence" ? "executor" : name}`, thread, nanos / 1000);
    }
  }
  totals.set(second, new Map(running));
}

/** Shared pages are counted once among those who share them, mapped files too. */
function megabytes() {
  return processes().reduce((sum, { pid }) => sum + (field(file(`/proc/${pid}/smaps_rollup`), "Pss") || 0), 0) / 1024;
}

let timer;
function sampleNextSecond() {
  const second = Math.floor(Date.now() / 1000) + 1;
  const take = () => {
    sample(second);
    if (second % MEMORY_EVERY_S === 0) memory.set(second, megabytes());
    sampleNextSecond();
  };
  timer = setTimeout(take, second * 1000 - Date.now() + 1);
}

/** What was used from one second to another, for each of that many requests a second. */
function spent(from, to, requestsPerSecond) {
  // A second is skipped if sampling took longer than that.
  const seconds = [...totals.keys()];
  const first = seconds.findLast((second) => second <= from) ?? seconds[0];
  const last = seconds.find((second) => second >= to) ?? seconds.at(-1);
  const requests = requestsPerSecond * (last - first);
  return (name) => ((totals.get(last).get(name) ?? 0) - (totals.get(first).get(name) ?? 0)) / requests;
}

sampleNextSecond();
const input = await text(process.stdin);
clearTimeout(timer);
if (input === "") process.exit(1);

const { run, windows, requests_per_s: rate } = JSON.parse(input);
const start = run.start_ms / 1000 + run.warm_up_s;
const overall = spent(start, start + run.seconds, rate);
const roles = [...running.keys()].filter((name) => name.startsWith("role ") && overall(name) >= 0.05);
roles.sort((one, other) => overall(other) - overall(one));
const label = (role) => role.slice("role ".length);
const row = (cells) => console.log(cells.map((cell) => String(cell).padStart(10)).join(" "));

if (process.env.WINDOWS) {
  row(["at s", "answered/s", "cores", "memory MB", "CPU µs", ...roles.map(label)]);
  for (const { at_s, seconds, requests_per_s } of windows) {
    const [from, to] = [start + at_s, start + at_s + seconds];
    const each = spent(from, to, requests_per_s);
    const [, used] = [...memory].findLast(([second]) => from < second && second <= to) ?? [];
    const cores = spent(from, to, 1e6)("cpu").toFixed(2);
    const micros = ["cpu", ...roles].map((name) => each(name).toFixed(1));
    row([at_s, requests_per_s.toFixed(0), cores, used?.toFixed(0) ?? "", ...micros]);
  }
}
const byRole = roles.map((role) => `${label(role)} ${overall(role).toFixed(1)}`).join(" ");
console.log(`CPU µs a request: ${overall("cpu").toFixed(1)} = ${byRole}`);
console.log(`Disk KB a request: ${(overall("read") / 1e3).toFixed(2)} read, ${(overall("written") / 1e3).toFixed(2)} written`);
console.log(`Memory at the end: ${megabytes().toFixed(0)} MB`);
