// Several local clusters at once, commands that do not block, calls, and verdicts.
import { spawn, spawnSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";

export const HENCE = path.resolve(process.env.HENCE ?? "target/release/hence");
export const OLD = process.env.OLD && path.resolve(process.env.OLD);
export const CONTROL = process.env.CONTROL === "1";
export const ROOT = fs.mkdtempSync(path.join(os.tmpdir(), "hence-ops-"));
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
export const at = (...parts) => path.join(ROOT, ...parts);
const began = Date.now();
export const say = (...words) => console.log(`${((Date.now() - began) / 1000).toFixed(1).padStart(6)}`, ...words);
export function end(code, line) { console.log(line); process.exit(code); }

const clusters = [], children = [];
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  for (const it of clusters) if (fs.existsSync(it.dir)) spawnSync(it.program, ["--dir", it.dir, "down"], { timeout: 30_000 });
  if (!process.env.KEEP) fs.rmSync(ROOT, { recursive: true, force: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
process.on("uncaughtException", (error) => { console.log(error.stack); end(2, `not set up: ${String(error.message).replaceAll("\n", " ")}`); });

/** Starts a program. The promise has its `child`. */
export function run(program, args, { env, input, timeout = 200_000 } = {}) {
  const child = spawn(program, args, { env: { ...process.env, HENCE_NO_PINNING: "1", ...env }, timeout, killSignal: "SIGKILL" });
  children.push(child);
  let out = "", err = "";
  child.stdout.on("data", (it) => (out += it));
  child.stderr.on("data", (it) => (err += it));
  child.stdin.on("error", () => {}).end(input);
  const done = new Promise((resolve) => child.on("close", (code) => resolve({ code, out: out.trim(), err: err.trim(), all: `${out}${err}`.trim().replaceAll("\n", " | ") })));
  return Object.assign(done, { child });
}

export function write(name, content) {
  fs.mkdirSync(path.dirname(at(name)), { recursive: true });
  fs.writeFileSync(at(name), content);
  return at(name);
}

export function uuid7(date = Date.now()) {
  const hex = date.toString(16).padStart(12, "0"), random = crypto.randomUUID();
  return `${hex.slice(0, 8)}-${hex.slice(8)}-7${random.slice(15)}`;
}

const agent = new http.Agent({ keepAlive: true });
export function post(url, body, headers, timeout = 35_000) {
  return new Promise((resolve) => {
    const failed = (error) => resolve({ status: 0, text: String(error), headers: {} });
    const request = http.request(url, { method: "POST", agent, headers, timeout }, (response) => {
      const chunks = [];
      response.on("data", (it) => chunks.push(it)).on("error", failed).on("end", () => {
        const answer = { status: response.statusCode, text: String(Buffer.concat(chunks)), headers: response.headers };
        try { answer.value = JSON.parse(answer.text); } catch {}
        resolve(answer);
      });
    });
    request.on("timeout", () => request.destroy(new Error("no answer"))).on("error", failed).end(body);
  });
}

export class Cluster {
  constructor(name, port, program = HENCE) {
    Object.assign(this, { dir: at(name), port, program, env: {} });
    clusters.push(this);
  }
  cmd(args, options) { return run(this.program, ["--dir", this.dir, ...args.map(String)], { env: this.env, ...options }); }
  async must(args, options) {
    const ran = await this.cmd(args, options);
    if (ran.code !== 0) throw new Error(`hence ${args.join(" ")}: ${ran.all}`);
    return ran.out;
  }
  up(...flags) { return this.must(["up", "--detach", "--port", this.port, ...flags]); }
  async status() { return JSON.parse(await this.must(["status", "--json"])); }
  deploy(name, code, ...flags) { return this.must(["deploy", path.dirname(write(`apps/${name}/index.ts`, code)), ...flags]); }
  async client(app) { return new Client(this, app, await this.must(["key", app])); }
}

/** One session. */
export class Client {
  constructor(cluster, app, key) { Object.assign(this, { cluster, app, key, token: "" }); }
  on(cluster) { return new Client(cluster, this.app, this.key); }
  async call(fn, args = {}, key, timeout) {
    const headers = { Authorization: `Bearer ${this.key}`, ...(this.token && { "Hence-Session": this.token }), ...(key && { "Idempotency-Key": key }) };
    const answer = await post(`http://127.0.0.1:${this.cluster.port}/v1/apps/${this.app}/call/${fn}`, JSON.stringify(args), headers, timeout);
    this.token = answer.headers["hence-session"] ?? this.token;
    return answer;
  }
  /** Retries as the documents ask, for up to `patience` ms. */
  async retried(fn, args, key, patience = 30_000) {
    for (const until = Date.now() + patience; ; await sleep(50)) {
      const answer = await this.call(fn, args, key);
      if ((answer.status !== 0 && answer.status !== 429 && answer.status < 500) || Date.now() > until) return answer;
    }
  }
  async ok(fn, args, key = uuid7()) {
    const answer = await this.retried(fn, args, key);
    if (answer.status !== 200) throw new Error(`${fn}: ${answer.status} ${answer.text}`);
    return answer.value;
  }
}

export const filesOf = (folder) => fs.readdirSync(folder).filter((it) => it.endsWith(".jsonl")).map((it) => path.join(folder, it));

export async function within(ms, test, pause = 250) {
  for (const until = Date.now() + ms; Date.now() < until; await sleep(pause)) if (await test()) return true;
  return false;
}
