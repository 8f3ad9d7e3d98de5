// Every client, and the OpenAPI document, against a real cluster. HENCE names the program (default: the debug build).
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import Ajv from "ajv/dist/2020.js";
import { clients } from "./clients.mjs";

const fromRoot = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const dir = mkdtempSync(join(tmpdir(), "hence-conformance-"));
const program = process.env.HENCE ?? fromRoot("target/debug/hence");
const hence = (...words) => execFileSync(program, [...words, "--dir", join(dir, "cluster")], { encoding: "utf8", stdio: "pipe" }).trim();
let app;

before(() => {
  for (let port = 31000; !app; port += 200) {
    try {
      hence("up", "--detach", "--storage", "3", "--port", port);
      app = { app: "app", gateways: JSON.parse(hence("status", "--json")).gateways };
    } catch (error) {
      if (!error.message.includes("in use")) throw error;
    }
  }
  mkdirSync(join(dir, "app"));
  writeFileSync(join(dir, "app/index.ts"), `import { AppError, counter, mutation, query } from "hence";
    const tally = counter("tally");
    export const add = mutation((ctx, { id }) => (tally.add(ctx, id, 1), ctx.uuid()));
    export const get = query((ctx, { id }) => tally.get(ctx, id));
    export const echo = query((ctx, args) => [ctx.user.id, args]);
    export const refuse = mutation(() => { throw new AppError({ left: 2 }); });`);
  hence("deploy", join(dir, "app"));
  app.key = hence("key", "app");
});

after(() => {
  hence("down");
  rmSync(dir, { recursive: true });
});

for (const [language, open] of Object.entries(clients)) {
  test(`${language}: a session that is handed to each client at another gateway has all its writes`, async (t) => {
    const [writer, args] = [open(t, { ...app, gateways: app.gateways.slice(0, 1) }), JSON.stringify({ id: language })];
    const readers = Object.values(clients).map((other) => other(t, { ...app, gateways: app.gateways.slice(1) }));
    for (let round = 1; round <= 20; round++) {
      await Promise.all([1, 2, 3, 4].map(() => writer.call("add", args)));
      for (const reader of readers) {
        await reader.join(await writer.join(""));
        assert.equal(await reader.call("get", args), 4 * round);
      }
    }
  });

  test(`${language}: a key names the same mutation in every client, and text arrives as it was`, async (t) => {
    const [own, others] = [open(t, app), Object.values(clients).map((other) => other(t, app))];
    const keys = [language, `"${language}"`, `"${language}\\"`, `${language} é😀`], results = new Set();
    for (const idempotencyKey of keys) {
      const first = await own.call("add", '{"id":"keys"}', { idempotencyKey });
      for (const other of others) assert.equal(await other.call("add", '{"id":"keys"}', { idempotencyKey }), first);
      results.add(first);
    }
    assert.equal(results.size, keys.length);
    assert.deepEqual(await own.call("echo", '["é😀", null]', { user: "zoë" }), ["zoë", ["é😀", null]]);
    await assert.rejects(own.call("refuse"), { code: "function_error", applied: "no", data: { left: 2 }, requestId: /^[0-9a-f]{16}$/ });
  });
}

test("the gateway's answers are as the OpenAPI document says, which has all its codes", async () => {
  const document = JSON.parse(readFileSync(fromRoot("docs/openapi.json"), "utf8"));
  const ajv = new Ajv({ strict: false });
  const resolve = (it) => (it?.$ref ? it.$ref.split("/").slice(1).reduce((part, name) => part[name], document) : it);
  const fits = (schema, value) => assert.ok(ajv.validate({ ...schema, components: document.components }, value), ajv.errorsText());
  const send = async (status, path, name, body, headers) => {
    const method = path === "/health" ? "get" : "post";
    const url = app.gateways[0] + path.replace("{app}", "app").replace("{function}", name);
    const response = await fetch(url, { method, body: JSON.stringify(body), headers: { Authorization: `Bearer ${app.key}`, ...headers } });
    const { responses, parameters = [], requestBody } = document.paths[path][method];
    const described = resolve(responses[status] ?? responses[`${Math.floor(status / 100)}XX`]);
    assert.equal(response.status, status);
    for (const name in headers) assert.ok(name === "Authorization" || parameters.some((it) => resolve(it).name === name), name);
    if (body) fits(requestBody.content["application/json"].schema, body);
    const named = Object.entries(described.headers ?? {}).map(([name, it]) => [name.toLowerCase(), resolve(it)]);
    for (const [name, { required }] of named) assert.ok(!required || response.headers.has(name), `${path} ${status} lacks ${name}`);
    for (const name of response.headers.keys()) assert.ok(!name.startsWith("hence-") || new Map(named).has(name), `${path} ${status} has ${name}`);
    const value = status === 204 ? undefined : await response.json();
    if (status !== 204) fits(described.content[response.headers.get("Content-Type")].schema, value);
    return { value, digest: response.headers.get("Hence-Digest") };
  };
  const [call, watch, id] = ["/v1/apps/{app}/call/{function}", "/v1/apps/{app}/watch", "document"];
  await send(200, call, "add", { id }, { "Idempotency-Key": id, "Hence-Affinity": id, "Hence-Timeout": "20000" });
  await send(409, call, "add", { id: "other" }, { "Idempotency-Key": id });
  await send(410, call, "add", { id }, { "Idempotency-Key": "01000000-0000-7000-8000-000000000000" });
  await send(422, call, "refuse", {}, { "Hence-User": "ada" });
  await send(404, call, "nothing", {});
  await send(401, call, "get", {}, { Authorization: "Bearer wrong" });
  await send(400, call, "get", {}, { "Hence-Session": "wrong" });
  const { digest } = await send(200, call, "get", { id: "idle" }, { "Hence-Wait": "0" });
  await send(204, call, "get", { id: "idle" }, { "Hence-Wait": "10", "Hence-Unless": digest });
  const idle = { function: "get", args: { id: "idle" }, unless: digest };
  assert.equal((await send(200, watch, "", [idle, { ...idle, unless: null }, { function: "nothing" }])).value.length, 3);
  await send(204, watch, "", [idle], { "Hence-Wait": "10" });
  await send(200, "/v1/apps/{app}/session");
  await send(200, "/health");

  const rows = readFileSync(fromRoot("crates/gateway/src/problem.rs"), "utf8").matchAll(/=> \(\d{3}, "(\w+)"/g);
  assert.deepEqual(new Set(document.components.schemas.Code.examples), new Set([...rows].map((row) => row[1])).add("function_error"));
});
