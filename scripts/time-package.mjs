// Times the npm package as a user meets it: the install, a command by each route, and a throwaway cluster.
//
//   node scripts/time-package.mjs target/release/hence-VERSION.tgz [APP_FOLDER FUNCTION ARGUMENTS]
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { machine, tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { pathToFileURL } from "node:url";

const ROUNDS = 9;
const [file, folder, name = "visit", args = '{"name": "Ada"}'] = process.argv.slice(2);
const project = mkdtempSync(join(tmpdir(), "hence-timing-"));
const run = (command, ...words) => execFileSync(command, words, { cwd: project });
const times = {};

async function time(step, work) {
  const began = performance.now();
  const result = await work();
  (times[step] ??= []).push(Math.round(performance.now() - began));
  return result;
}

try {
  writeFileSync(join(project, "package.json"), "{}");
  writeFileSync(join(project, "testing.mjs"), 'export * from "hence/testing";');
  await time("npm install", () => run("npm", "install", "--offline", "--no-audit", "--cache=cache", resolve(file)));
  run("npx", "hence", "new", "hello");
  const { startCluster } = await import(pathToFileURL(join(project, "testing.mjs")));
  for (let round = 0; round < ROUNDS; round++) {
    await time("npx hence --version", () => run("npx", "hence", "--version"));
    await time("the launcher", () => run("node_modules/.bin/hence", "--version"));
    await time("the program", () => run(`node_modules/hence/bin/builds/${machine()}/hence`, "--version"));
    const cluster = await time("startCluster", startCluster);
    const client = await time("deploy", () => cluster.deploy(folder ?? join(project, "hello")));
    await time("the first call", () => client.call(name, JSON.parse(args)));
    await time("stop", cluster.stop);
    const four = await time("four at once", () => Promise.all([1, 2, 3, 4].map(() => startCluster())));
    await Promise.all(four.map((other) => other.stop()));
  }
} finally {
  rmSync(project, { recursive: true });
}
for (const [step, all] of Object.entries(times)) {
  all.sort((a, b) => a - b);
  console.log(`${step}: median ${all[all.length >> 1]} ms, worst ${all.at(-1)}`);
}
