// A throwaway local cluster, apps made from text, calls, a cap on the cluster's memory, and the verdict.
import { execFile, spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";

export const HENCE = path.resolve(process.env.HENCE ?? "target/release/hence");
export const PORT = Number(process.env.PORT ?? 28000);
export const ROOT = fs.mkdtempSync(path.join(os.tmpdir(), "hence-case-"));
export const DIR = path.join(ROOT, "cluster");
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

const children = [];
process.on("exit", () => {
  if (fs.existsSync(DIR)) hence(["down"]);
  for (const child of children) child.kill("SIGKILL");
  fs.rmSync(ROOT, { recursive: true, force: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));

/** Starts a program that is killed when the case ends. */
export function background(program, args, options = {}) {
  children.push(spawn(program, args, { stdio: "ignore", ...options }));
  return children.at(-1);
}

export function hence(args, options = {}) {
  const run = spawnSync(HENCE, ["--dir", DIR, ...args], { encoding: "utf8", timeout: 180_000, maxBuffer: 1 << 28, ...options });
  return { code: run.status, out: run.stdout.trim(), err: run.stderr.trim() };
}

export function must(args, options) {
  const run = hence(args, options);
  if (run.code !== 0) throw new Error(`hence ${args.join(" ")}: ${run.err}`);
  return run.out;
}

export const status = () => JSON.parse(must(["status", "--json"]));
export const gateways = [];
let agent;

export function up(flags = [], env = {}) {
  must(["up", "--port", String(PORT), "--detach", ...flags], { env: { ...process.env, ...env } });
  gateways.splice(0, Infinity, ...status().gateways);
  agent = new http.Agent({ keepAlive: true });
}

export function write(name, content) {
  const file = path.join(ROOT, name);
  fs.mkdirSync(path.dirname(file), { recursive: true });
  fs.writeFileSync(file, content);
  return file;
}

export function post(url, body, headers = {}) {
  const began = performance.now();
  return new Promise((resolve) => {
    const failed = (error) => resolve({ status: 0, text: String(error), headers: {}, ms: performance.now() - began });
    const request = http.request(url, { method: "POST", agent, headers }, (response) => {
      const chunks = [];
      response.on("data", (chunk) => chunks.push(chunk)).on("error", failed);
      response.on("end", () => {
        const bytes = Buffer.concat(chunks);
        const answer = { status: response.statusCode, bytes, text: String(bytes), headers: response.headers, ms: performance.now() - began };
        try { answer.value = JSON.parse(answer.text); } catch {}
        resolve(answer);
      });
    });
    request.on("error", failed).end(body);
  });
}

/** A client of one app, with one session. */
export function client(name) {
  const app = { name, key: must(["key", name]), token: "" };
  app.raw = async (fn, body, headers = {}, gateway = 0) => {
    const own = { Authorization: `Bearer ${app.key}`, ...(app.token && { "Hence-Session": app.token }) };
    const answer = await post(`${gateways[gateway]}/v1/apps/${name}/call/${fn}`, body, { ...own, ...headers });
    app.token = answer.headers["hence-session"] ?? app.token;
    return answer;
  };
  app.call = (fn, args = {}, ...rest) => app.raw(fn, JSON.stringify(args), ...rest);
  app.ok = async (fn, ...rest) => {
    const answer = await app.call(fn, ...rest);
    if (answer.status !== 200) throw new Error(`${fn}: ${answer.status} ${answer.text}`);
    return answer.value;
  };
  return app;
}

/** `files` is the text of index.ts, or file names with their contents. */
export function deploy(name, files) {
  for (const [file, content] of Object.entries(typeof files === "string" ? { "index.ts": files } : files)) write(`${name}/${file}`, content);
  must(["deploy", path.join(ROOT, name)]);
  return client(name);
}

export const CONTROL = process.env.CONTROL === "1";
process.env.HENCE_NO_PINNING = "1";
for (const event of ["uncaughtException", "unhandledRejection"]) process.on(event, (error) => end(2, `could not set up: ${error.stack}`.replaceAll("\n", " ")));
export function end(code, saw) { console.log(saw); process.exit(code); }
const began = Date.now();
export const log = (...words) => console.log(`${((Date.now() - began) / 1000).toFixed(1).padStart(6)} s`, ...words);
export const range = (count) => Array.from({ length: count }, (_, i) => i);
export const tally = (counts, what) => ((counts[what] = (counts[what] ?? 0) + 1), counts);
export const outcome = (answer) => (answer.status === 200 ? "200" : `${answer.status} ${answer.value?.code ?? answer.text.slice(0, 40)}`);

export const command = (args, timeout = 120_000) => new Promise((resolve) =>
  execFile(HENCE, ["--dir", DIR, ...args.map(String)], { timeout, maxBuffer: 1 << 28 }, (error, out, err) => resolve({ code: error ? error.code ?? -1 : 0, out: out.trim(), err: err.trim() })));
export const nodes = async () => JSON.parse((await command(["status", "--json"])).out).nodes;

/** A call with no session. */
export const call = (app, fn, args = {}, gateway = 0, headers = {}) =>
  post(`${gateways[gateway % gateways.length]}/v1/apps/${app.name}/call/${fn}`, typeof args === "string" ? args : JSON.stringify(args), { Authorization: `Bearer ${app.key}`, ...headers });

/** Runs `work(i)` for each i below `count`, so many at a time. */
export async function each(count, width, work) {
  let next = 0;
  await Promise.all(range(width).map(async () => { while (next < count) await work(next++); }));
}

/** This cluster's processes, and their children, with their private megabytes and seconds of CPU. */
export function processes() {
  const all = fs.readdirSync("/proc").filter((name) => /^\d+$/.test(name)).flatMap((pid) => {
    try {
      const words = fs.readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0"), text = fs.readFileSync(`/proc/${pid}/status`, "utf8");
      const stat = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
      const mb = (field) => Math.round(Number(text.match(new RegExp(`${field}:\\s+(\\d+)`))?.[1] ?? 0) / 1024);
      return [{ pid: Number(pid), parent: Number(stat[1]), words, mb: mb("RssAnon"), shared: mb("RssShmem"), cpu: (Number(stat[11]) + Number(stat[12])) / 100 }];
    } catch { return []; }
  });
  const own = new Set(all.filter((it) => it.words.some((word) => word.includes(DIR))).map((it) => it.pid));
  const name = (it) => (it.words.includes("executor") ? "executor" : it.words.join(" ").match(/(storage|serving|gateway|controller)-\d+/)?.[0] ?? "command");
  return all.filter((it) => own.has(it.pid) || own.has(it.parent)).map((it) => ({ ...it, name: name(it) }));
}

/** Notes each kind of process's peak, and kills the largest when it passes `most` megabytes, or all together `total`. */
export function capMemory(most = 2500, total = 5500) {
  const cap = { peaks: {}, killed: [], take() { const { peaks } = cap; cap.peaks = {}; return peaks; } };
  setInterval(() => {
    const all = processes().sort((a, b) => b.mb - a.mb);
    for (const it of all) { const kind = it.name.replace(/-\d+/, ""); cap.peaks[kind] = Math.max(cap.peaks[kind] ?? 0, it.mb); }
    if (all[0]?.mb > most || all.reduce((sum, it) => sum + it.mb, 0) > total) {
      try { process.kill(all[0].pid, "SIGKILL"); } catch {}
      cap.killed.push(all[0]);
      log(`killed ${all[0].name} at ${all[0].mb} MB`);
    }
  }, 200).unref();
  return cap;
}

export async function within(ms, test, pause = 20) {
  for (const until = Date.now() + ms; Date.now() < until; await sleep(pause)) if (await test()) return true;
  return false;
}
