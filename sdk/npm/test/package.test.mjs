// The npm package, installed from its file and used on real clusters.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, readFileSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { fromRoot, install, processesWith, project, run, scratch, start, until, write } from "./project.mjs";

const installed = join(project, "node_modules/hence");
const newFolder = () => mkdtempSync(join(scratch, "tmp-"));
const isClean = (folder) => readdirSync(folder).length === 0 && processesWith(folder).length === 0;
let startCluster, port;

async function succeed(...command) {
  const { status, stdout, stderr } = await run(...command);
  assert.equal(status, 0, stdout + stderr);
  return stdout;
}

before(async () => {
  install();
  await succeed("npx", ["hence", "new", "hello"]);
  ({ startCluster } = await import(pathToFileURL(write("imports.js", 'export * from "hence/testing";'))));
  port = String(await (await import(pathToFileURL(join(installed, "dist/npm/src/ports.js")))).claimPorts());
});

after(() => {
  const left = processesWith(scratch);
  for (const pid of left) process.kill(pid, "SIGKILL");
  rmSync(scratch, { recursive: true });
  assert.deepEqual(left, []);
});

async function develop(command, ...words) {
  const env = { HENCE_DIR: newFolder() };
  const dev = start(command, [...words, "dev", "hello", "--port", port], env);
  await dev.printed(/Deployed hello/);
  return { ...dev, env, stopped: () => until(() => processesWith(env.HENCE_DIR).length === 0) };
}

test("npx reaches a first call, and Ctrl-C stops the cluster", async () => {
  const { child, ended, env, stopped } = await develop("npx", "hence");
  const answer = await succeed("npx", ["hence", "call", "hello", "visit", `{"name": "O'Hara $HOME"}`], { env });
  assert.equal(answer, `"Hello, O'Hara $HOME! This is visit 1."\n`);
  await succeed("npx", ["hence", "secret", "hello", "WORD"], { env, input: "sesame" });
  process.kill(-child.pid, "SIGINT");
  await ended;
  await stopped();
});

test("terminating npx alone stops the cluster", async () => {
  const { child, ended, stopped } = await develop("npx", "hence");
  child.kill("SIGTERM");
  await stopped();
  await ended;
});

test("the launcher becomes the program, which gets its signals", async () => {
  const { child, ended, stopped } = await develop("node_modules/.bin/hence");
  assert.match(readlinkSync(`/proc/${child.pid}/exe`), /\/hence$/);
  child.kill("SIGINT");
  await stopped();
  assert.equal((await ended).status, 0);
});

test("exit statuses and errors pass through npx", async () => {
  const [misspelt, failed] = await Promise.all([run("npx", ["hence", "dve"]), run("npx", ["hence", "new", "hello"])]);
  assert.deepEqual([misspelt.status, failed.status], [2, 1]);
  assert.match(failed.stderr, /^error: hello exists already/m);
});

const OTHER_MACHINES = [
  ["system", "uname", "echo Darwin arm64", /Hence needs Linux, and this machine is Darwin arm64/],
  ["architecture", "uname", "echo Linux s390x", /program is for \w+, and this machine is s390x/],
  ["C library", "getconf", "exit 1", /needs glibc/],
];
for (const [difference, tool, answer, message] of OTHER_MACHINES) {
  test(`a machine with another ${difference} is told so`, async () => {
    const tools = newFolder();
    writeFileSync(join(tools, tool), `#!/bin/sh\n${answer}\n`, { mode: 0o755 });
    const env = { PATH: `${tools}:${process.env.PATH}` };
    const script = write("start.js", 'import { startCluster } from "hence/testing"; await startCluster();');
    for (const { status, stderr } of [await run("node_modules/.bin/hence", ["status"], { env }), await run("node", [script], { env })]) {
      assert.equal(status, 1);
      assert.match(stderr, message);
    }
  });
}

test("the types check an app, with or without its own copy, and the code that calls it", async () => {
  cpSync(join(project, "hello"), join(project, "bare"), { recursive: true, filter: (path) => !path.endsWith("hence.d.ts") });
  write("bare/web.ts", 'export const host: string = new URL("https://example.com").host;');
  write(
    "caller.ts",
    `import type { Client } from "hence/client";
     import { startCluster } from "hence/testing";
     import type * as app from "./hello/index.js";
     await using cluster = await startCluster();
     const client: Client<typeof app> = await cluster.deploy<typeof app>("hello");
     (await client.call("count", { name: "Ada" })) satisfies number;
     // @ts-expect-error: the wrong type of argument
     await client.call("visit", { name: 1 });`,
  );
  const tsc = (...args) => succeed(fromRoot("sdk/node_modules/.bin/tsc"), args);
  await tsc("-p", "hello");
  await tsc("-p", "bare", "--types", "hence/globals");
  await tsc("--noEmit", "--strict", "--target", "es2022", "--module", "nodenext", "caller.ts");
});

test("the guide's example passes, and leaves nothing", async () => {
  const [, example] = readFileSync(fromRoot("docs/guide/testing.md"), "utf8").match(/```js\n(.*?)```/s);
  const env = { TMPDIR: newFolder() };
  assert.match(await succeed("node", ["--test", "--test-reporter=tap", write("hello.test.mjs", example)], { env }), /^# pass 1$/m);
  assert.deepEqual(readdirSync(env.TMPDIR), []);
  await until(() => isClean(env.TMPDIR));
});

test("the guide's live query passes, and its watch ends with the cluster", async (t) => {
  const [, [, example]] = readFileSync(fromRoot("docs/guide/testing.md"), "utf8").matchAll(/```js\n(.*?)```/gs);
  const { child, ended } = start("node", ["--test-reporter=tap", write("watch.test.mjs", example)]);
  t.after(() => child.kill());
  await until(() => child.exitCode !== null);
  assert.match((await ended).stdout, /^# pass 1$/m);
});

test("clusters that start at once have ports and data of their own", async (t) => {
  const clusters = await Promise.all([1, 2, 3].map(() => startCluster()));
  t.after(() => Promise.all(clusters.map((cluster) => cluster.stop())));
  assert.equal(new Set(clusters.flatMap((cluster) => cluster.gateways)).size, 3);
  for (const cluster of clusters) {
    const client = await cluster.deploy(join(project, "hello"));
    assert.equal(await client.call("visit", { name: "Ada" }), "Hello, Ada! This is visit 1.");
  }
});

test("a block in which something listens is passed over", async (t) => {
  // Each process keeps its claim until its input closes.
  const script = write("claim.js", `import { claimPorts } from "./node_modules/hence/dist/npm/src/ports.js"; console.log(String(await claimPorts())); process.stdin.resume();`);
  const first = start("node", [script]);
  const taken = Number((await first.printed(/(\d+)\n/))[1]);
  const server = createServer().listen(taken + 5, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  first.child.stdin.end();
  await first.ended;
  assert.notEqual(Number(await succeed("node", [script])), taken);
});

test("commands run on the cluster, whatever the environment names", async (t) => {
  const cluster = await startCluster({ settings: ["--push-limit", "77"] });
  t.after(() => cluster.stop());
  process.env.HENCE_GATEWAY = "not a gateway";
  t.after(() => delete process.env.HENCE_GATEWAY);
  await cluster.deploy(pathToFileURL(join(project, "hello/")));
  assert.equal(await cluster.run(["call", "hello", "count", '{"name": "Ada"}']), "0");
  await cluster.run(["secret", "hello", "WORD"], { input: "sesame" });
  assert.match(await cluster.run(["secret", "hello"]), /WORD/);
  assert.match(await cluster.run(["settings"]), /push-limit +77/);
  await assert.rejects(cluster.deploy(join(project, "absent")), /there is no folder/);
  await cluster.stop();
});

test("a cluster that cannot start says why, and leaves nothing", async () => {
  const env = { TMPDIR: newFolder() };
  const script = write("refused.js", 'import { startCluster } from "hence/testing"; await startCluster({ settings: ["--tock-ms=1"] });');
  assert.match((await run("node", [script], { env })).stderr, /unexpected argument '--tock-ms'/);
  assert.ok(isClean(env.TMPDIR));
  await assert.rejects(startCluster({ setings: [] }), /there is no option "setings"/);
});

const OWNER = `import { startCluster } from "hence/testing";
  await (await (await startCluster()).deploy("hello")).call("visit", { name: "Ada" });
  console.log("serving");
  process.stdin.resume();`;
const ENDINGS = {
  "ends without stopping it": async ({ child, printed }) => {
    await printed(/serving/);
    child.stdin.end();
  },
  "is killed with its process group": async ({ child, printed }, folder) => {
    await printed(/serving/);
    assert.notDeepEqual(processesWith(folder), []);
    process.kill(-child.pid, "SIGKILL");
  },
  "is killed while it starts": async ({ child }, folder) => {
    await until(() => readdirSync(folder).length > 0);
    process.kill(-child.pid, "SIGKILL");
  },
};
for (const [ending, end] of Object.entries(ENDINGS)) {
  test(`a cluster goes away if its test ${ending}`, async () => {
    const folder = newFolder();
    const owner = start("node", [write("owner.js", OWNER)], { TMPDIR: folder });
    await end(owner, folder);
    await until(() => isClean(folder) && processesWith(join(installed, "dist/npm/src/supervisor.js")).length === 0);
  });
}
