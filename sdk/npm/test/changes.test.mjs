// Streams of changes, through the client, on a real cluster. It needs the client that `npm run build` makes.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { Client } from "../../dist/index.js";
import { fromRoot, scratch } from "./project.mjs";

const program = process.env.HENCE ?? fromRoot("target/debug/hence");
const hence = async (...words) => (await promisify(execFile)(program, [...words, "--dir", join(scratch, "cluster")])).stdout.trim();
const status = async () => JSON.parse(await hence("status", "--json"));

before(async () => {
  for (let port = 29000; ; port += 200) {
    if (await hence("up", "--detach", "--port", port).catch((error) => /in use/.test(error.message) ? "" : Promise.reject(error))) return;
  }
});
after(() => hence("down").then(() => rmSync(scratch, { recursive: true })));

async function deploy(app, stream) {
  mkdirSync(join(scratch, app), { recursive: true });
  writeFileSync(join(scratch, app, "index.ts"), `import { changes, mutation, query, register } from "hence";
    const posts = register("posts");
    ${stream}
    export const put = mutation((ctx, { id, value, lifeMs }) => {
      posts.put(ctx, id, value);
      if (lifeMs) posts.clear(ctx, id, { at: ctx.now() + lifeMs });
    });
    export const remove = mutation((ctx, { id }) => posts.delete(ctx, id));
    export const clear = mutation((ctx, { id }) => posts.clear(ctx, id));
    export const all = query((ctx, { ids }) => posts.getMany(ctx, ids));`);
  await hence("deploy", join(scratch, app));
  const options = { app, key: await hence("key", app), gateways: (await status()).gateways };
  return () => new Client(options);
}

/** A receiver that keeps each id's highest version. With `mishap`, its readers stall, drop batches and start afresh. */
function follow(t, connect, shards, mishap = () => false) {
  const [rows, stopped] = [new Map(), new AbortController()];
  const read = async (shard) => {
    while (!stopped.signal.aborted) {
      for await (const { items, version, done } of connect().changes("out", { shard, limit: 7, signal: stopped.signal })) {
        if (mishap()) await sleep(300);
        if (mishap()) break;
        for (const { id, value } of items) if (!(rows.get(id)?.version > version)) rows.set(id, { value, version });
        if (!mishap()) await done();
      }
    }
  };
  const readers = shards.map((shard) => read(shard).catch((error) => stopped.signal.aborted || Promise.reject(error)));
  const stop = () => Promise.all([...readers, stopped.abort()]);
  t.after(stop);
  const equals = async (ids, expected) => {
    const held = () => ids.map((id) => rows.get(id)?.value ?? null);
    for (const deadline = performance.now() + 120_000; performance.now() < deadline && !isDeepStrictEqual(held(), expected); ) await sleep(50);
    assert.deepEqual(held(), expected);
  };
  return { equals, stop };
}

test("streams of changes", { concurrency: true }, async (t) => {
  const racing = t.test("a receiver comes to have each last state, though its readers fail and race, and nodes die", async (t) => {
    const connect = await deploy("racing", 'changes("out", posts, { shards: 3 });');
    const [ids, writers] = [Array.from({ length: 60 }, (_, n) => `é ${n}`), Array.from({ length: 6 }, connect)];
    const receiver = follow(t, connect, [0, 0, 1, 1, 2], () => Math.random() < 0.15);
    for (const role of ["executor", "store", "gateway"]) {
      const victim = (await status()).nodes.findLast(({ roles, up }) => up && roles.includes(role));
      await Promise.all(writers.map(async (writer, number) => {
        for (let n = 0; n < 60; n++) {
          if (number === 0 && n === 20 && victim) process.kill(victim.pid, "SIGKILL");
          const [id, name] = [ids, ["put", "put", "put", "remove", "clear"]].map((all) => all[Math.floor(Math.random() * all.length)]);
          await writer.call(name, { id, value: `${role} ${number} ${n}` });
        }
      }));
      for (const writer of writers) writers[0].session.join(writer.session.toString());
      await receiver.equals(ids, await writers[0].call("all", { ids }));
      if (role !== "executor") await hence("node", "start", String(victim.id));
    }
  });

  const expiring = t.test("a record that expires is deleted", async (t) => {
    const connect = await deploy("expiring", 'changes("out", posts);');
    await connect().call("put", { id: "code", value: 1 });
    const receiver = follow(t, connect, [undefined]);
    await receiver.equals(["code"], [1]);
    await connect().call("put", { id: "code", value: 1, lifeMs: 3000 });
    await receiver.equals(["code"], [null]);
  });
  await Promise.all([racing, expiring]);
});

test("a stream begins with what is there, and catches up with imports and with code that lacked it", async (t) => {
  const [ids, large] = [["a", "b", "c", "d"], "x".repeat(2_500_000)];
  const connect = await deploy("later", "");
  for (const id of ["a", "b"]) await connect().call("put", { id, value: large });
  await deploy("later", 'changes("out", posts);');
  const receiver = follow(t, connect, [0]);
  await receiver.equals(ids, [large, large, null, null]);

  writeFileSync(join(scratch, "lines.jsonl"), '{"family":"posts","id":"c","value":3}\n{"family":"posts","id":"b","retired":true}\n');
  await hence("import", "later", join(scratch, "lines.jsonl"));
  await receiver.equals(ids, [large, null, 3, null]);
  await receiver.stop();

  await deploy("later", "");
  await connect().call("clear", { id: "c" });
  await connect().call("put", { id: "d", value: 4 });
  await deploy("later", 'changes("out", posts);');
  const missing = new Map([["c", undefined], ["d", 4]]);
  for await (const { items, done } of connect().changes("out", { signal: AbortSignal.timeout(120_000) })) {
    for (const { id, value } of items) if (missing.get(id) === value) missing.delete(id);
    await done();
    if (missing.size === 0) break;
  }
});

test("finishing a batch keeps a change that came after its read, and a wrong name or shard is refused", async () => {
  const client = (await deploy("exact", 'changes("out", posts); changes("wide", posts, { shards: 2 });'))();
  const stream = client.changes("out", { signal: AbortSignal.timeout(120_000) });
  const next = async (value) => {
    for (;;) {
      const { value: batch } = await stream.next();
      if (batch.items[0].value === value) return batch;
    }
  };
  await client.call("put", { id: "a", value: 1 });
  const first = await next(1);
  await client.call("put", { id: "a", value: 2 });
  await next(2);
  await first.done();
  const second = await next(2);
  assert.ok(second.version > first.version);
  await second.done();
  await client.call("put", { id: "b", value: 3 });
  assert.deepEqual((await stream.next()).value.items, [{ id: "b", value: 3 }]);

  await assert.rejects(client.changes("ou").next(), /no stream of changes named "ou"/);
  await assert.rejects(client.changes("wide").next(), /has 2 shards/);
  await assert.rejects(client.changes("wide", { shard: 2 }).next(), /are 0 to 1/);
});
