// An empty project into which the package has been installed from its file, as a user would.
//
// HENCE names the program to pack (default: the debug build). PACKAGE names a package that is packed already.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readdirSync, readFileSync, realpathSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const fromRoot = (path) => fileURLToPath(new URL(`../../../${path}`, import.meta.url));
export const scratch = realpathSync(mkdtempSync(join(tmpdir(), "hence-package-")));
export const project = join(scratch, "a user's project");

// Nothing may come from a registry, nor from the npm or the test runner that runs this.
const inherited = Object.entries(process.env).filter(([name]) => !/^(npm_|HENCE_|NODE_TEST_)/i.test(name));
const npm = { npm_config_offline: "true", npm_config_cache: join(scratch, "cache"), npm_config_update_notifier: "false" };
const environment = { ...Object.fromEntries(inherited), ...npm };

export function install() {
  const program = process.env.HENCE ?? fromRoot("target/debug/hence");
  const file = process.env.PACKAGE ?? execFileSync(fromRoot("scripts/package"), [program, scratch], { encoding: "utf8" }).trim();
  mkdirSync(project);
  write("package.json", '{ "type": "module" }');
  execFileSync("npm", ["install", "--no-audit", "--ignore-scripts", file], { cwd: project, env: environment });
}

export function write(name, text) {
  writeFileSync(join(project, name), text);
  return join(project, name);
}

/** Starts a command in the project, in a process group of its own. */
export function start(command, args, env = {}) {
  const child = spawn(command, args, { cwd: project, env: { ...environment, ...env }, detached: true });
  const seen = { stdout: "", stderr: "" };
  for (const stream of ["stdout", "stderr"]) child[stream].setEncoding("utf8").on("data", (text) => (seen[stream] += text));
  const ended = once(child, "close").then(([status, signal]) => ({ status, signal, ...seen }));
  const printed = (pattern) => until(() => seen.stdout.match(pattern), () => `${pattern} in ${JSON.stringify(seen)}`);
  return { child, ended, printed };
}

export function run(command, args, { input, env } = {}) {
  const { child, ended } = start(command, args, env);
  child.stdin.end(input);
  return ended;
}

export async function until(condition, describe = () => condition) {
  for (const deadline = performance.now() + 180_000; performance.now() < deadline; await sleep(10)) {
    const outcome = condition();
    if (outcome) return outcome;
  }
  throw new Error(`gave up waiting for ${describe()}`);
}

/** The ids of the processes whose command lines have `text`. A node's has its cluster's folder. */
export function processesWith(text) {
  const hasText = (pid) => {
    try {
      return readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(text);
    } catch {
      return false;
    }
  };
  return readdirSync("/proc").map(Number).filter((pid) => pid && hasText(pid));
}
