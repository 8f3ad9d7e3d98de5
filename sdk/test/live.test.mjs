// What the hooks show. console/test/react.test.mjs has them in a browser, on a cluster.
import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connectionOf } from "../dist/client.js";
import { LiveResults } from "../dist/live.js";
import { client, gateway, ok, problem } from "./gateway.mjs";

async function until(condition) {
  while (!condition()) await sleep(5);
}

/** The query `me` gives the user's id. Calls are left for the test to answer. */
async function page(t) {
  const state = { user: "ada", calls: [], isDown: false };
  const server = await gateway(t, (response) => {
    const { url, headers } = response.req;
    const { sub } = JSON.parse(atob(headers.authorization.split(".")[1]));
    if (!url.endsWith("/watch")) state.calls.push({ sub, save: () => ok(response.setHeader("Hence-Mutation", "1"), "w") });
    else if (state.isDown) problem(response, 400, "results_too_large");
    else if (headers["hence-wait"] === "0") response.writeHead(200, { "Hence-Session": "t" }).end(JSON.stringify([{ digest: sub, result: sub }]));
  });
  const token = () => (state.user ? `h.${btoa(JSON.stringify({ sub: state.user }))}.s` : Promise.reject(new Error("sign in first")));
  const hence = client([server], { key: undefined, patienceMs: 60_000, token });
  const [live, shown] = [new LiveResults(connectionOf(hence)), []];
  t.after(live.subscribe("me", "{}", () => shown.push(live.get("me", "{}").data)));
  await until(() => shown.length > 0);
  const append = (text) => live.mutate("append", "{}", (update) => update("me", (data) => data + text));
  return Object.assign(state, { hence, live, shown, append });
}

test("a new user sees no result or patch of the last, whose waiting mutations are not sent", async (t) => {
  const it = await page(t);
  const adas = Promise.allSettled([it.append("1"), it.append("2")]);
  await until(() => it.calls.length === 1);
  it.user = "bob";
  await it.hence.refresh();
  assert.deepEqual(it.shown, ["ada", "ada1", "ada12", undefined, "bob"]);
  const bobs = it.append("3");
  it.calls[0].save();
  assert.deepEqual((await adas).map(({ reason }) => [reason.code, reason.applied]), [["no_token", "unknown"], ["no_token", "no"]]);
  await until(() => it.calls.length === 2);
  it.calls[1].save();
  await bobs;
  assert.deepEqual(it.calls.map(({ sub }) => sub), ["ada", "bob"]);
});

test("a saved mutation's patch stays until there is an answer, and then goes even if nothing changed", async (t) => {
  const it = await page(t);
  const appended = it.append("1");
  await until(() => it.calls.length === 1);
  it.isDown = true;
  it.calls[0].save();
  await appended;
  await until(() => it.live.get("me", "{}").error);
  assert.equal(it.shown.at(-1), "ada1");
  it.isDown = false;
  await it.hence.refresh();
  assert.deepEqual(it.live.get("me", "{}"), { data: "ada" });
});

test("the last user's results go if asking for the token fails", async (t) => {
  const it = await page(t);
  it.user = undefined;
  await it.hence.refresh();
  const { data, error } = it.live.get("me", "{}");
  assert.deepEqual([data, error.code], [undefined, "no_token"]);
  it.user = "ada";
  await it.hence.refresh();
  assert.deepEqual(it.live.get("me", "{}"), { data: "ada" });
});

test("a page may replace all its queries in one render, and those past the limit wait for room", async (t) => {
  const server = await gateway(t, async (response) => {
    const outcomes = (await json(response.req)).map(({ args }) => ({ digest: "d", result: args }));
    if (response.req.headers["hence-wait"] === "0") response.writeHead(200, { "Hence-Session": "t" }).end(JSON.stringify(outcomes));
  });
  const live = new LiveResults(connectionOf(client([server], { patienceMs: 60_000 })));
  const render = (from, count) => Array.from({ length: count }, (_, n) => live.subscribe("row", `${from + n}`, () => {}));
  let stops = render(0, 200);
  t.after(() => stops.forEach((stop) => stop()));
  await until(() => live.get("row", "199").data);
  stops.forEach((stop) => stop());
  stops = render(1000, 257);
  await until(() => live.get("row", "1255").data);
  assert.equal(live.get("row", "1256").error.code, "too_many_watches");
  stops[0]();
  await until(() => live.get("row", "1256").data === 1256);
});
