// On top of local.mjs: a fixed number of cores, loads at a rate, a neighbour that reads cold keys, and a line for each phase.
import { execSync } from "node:child_process";
import fs from "node:fs";
import { call, deploy, log, outcome, processes, sleep, tally } from "./local.mjs";
export * from "./local.mjs";

export const setting = (name, value) => (typeof value === "number" ? Number(process.env[name] ?? value) : process.env[name] ?? value);

/** Keeps this process, and all that it starts, on so many cores. */
export function useCores(count) {
  execSync(`taskset -apc $(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:${count}], sep=",")') ${process.pid}`);
}

const loads = [];
/** Makes `load.rate` calls a second, with at most `width` unanswered, until the rate is set to 0. `send(i)` makes one. */
export function offer(name, rate, send, width = 400) {
  const load = { name, rate, seen: {}, times: [], flying: 0 };
  let owed = 0, last = performance.now(), i = 0;
  setInterval(() => {
    const now = performance.now();
    for (owed = Math.min(owed + ((now - last) * load.rate) / 1000, 1 + load.rate / 5), last = now; owed >= 1; owed--) {
      if (load.flying >= width) { tally(load.seen, "unsent"); continue; }
      load.flying++;
      send(i++).then((answer) => { load.flying--; tally(load.seen, outcome(answer)); load.times.push(answer.ms); });
    }
  }, 5).unref();
  return loads.push(load), load;
}

/** Another app, which reads keys that no cache has, and adds to a counter. */
export async function neighbour() {
  const app = deploy("neighbour", `import { query, mutation, counter } from "hence";
    const visits = counter("visits");
    export const cold = query((ctx) => visits.get(ctx, ctx.uuid()));
    export const add = mutation((ctx) => visits.add(ctx, "all", 1));`);
  await app.ok("cold");
  return [offer("cold", 10, (i) => call(app, "cold", { i }, i)), offer("add", 5, (i) => call(app, "add", { i }, i))];
}

function threadSeconds() {
  const sums = {};
  for (const { pid } of processes()) try {
    for (const task of fs.readdirSync(`/proc/${pid}/task`)) {
      const [, name, rest] = fs.readFileSync(`/proc/${pid}/task/${task}/stat`, "utf8").match(/\((.*)\) (.*)/), [user, system] = rest.split(" ").slice(11, 13);
      sums[name] = (sums[name] ?? 0) + (Number(user) + Number(system)) / 100;
    }
  } catch {}
  return sums;
}

/** Waits, and returns for each load what it saw meanwhile: how many got 200 and did not, and its median and longest time. */
export async function phase(name, seconds) {
  const before = threadSeconds(), saw = {};
  for (const load of loads) Object.assign(load, { seen: {}, times: [] });
  await sleep(seconds * 1000);
  for (const { name, seen, times } of loads) {
    times.sort((a, b) => a - b);
    const good = seen[200] ?? 0, bad = Object.values(seen).reduce((a, b) => a + b, 0) - good, median = Math.round(times[times.length >> 1] ?? 0), longest = Math.round(times.at(-1) ?? 0);
    saw[name] = { seen, good, bad, median, longest, text: `${JSON.stringify(seen).replaceAll('"', "")} ${median}/${longest} ms` };
  }
  const cores = Object.entries(threadSeconds()).map(([thread, used]) => [thread, (used - (before[thread] ?? 0)) / seconds]).filter(([, it]) => it > 0.1), most = {};
  for (const it of processes()) { const kind = it.name.replace(/-\d+/, ""); most[kind] = Math.max(most[kind] ?? 0, it.mb); }
  log(name, Object.entries(saw).filter(([, it]) => it.good + it.bad).map(([load, it]) => `${load} ${it.text}`).join("; "), "| cores:", cores.map(([thread, it]) => `${thread} ${it.toFixed(1)}`).join(", "), "| MB:", JSON.stringify(most).replaceAll('"', ""));
  return { ...saw, most, cores: cores.reduce((sum, [, it]) => sum + it, 0) };
}
