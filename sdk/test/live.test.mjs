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
  const state = { user: "ada", calls: [], isDown: false, isSilent: false };
  const server = await gateway(t, (response) => {
    const { url, headers } = response.req;
    const { sub } = JSON.parse(atob(headers.authorization.split(".")[1]));
    if (!url.endsWith("/watch")) state.calls.push({ sub, save: () => ok(response.setHeader("Hence-Mutation", "1"), "w") });
    else if (state.isDown) problem(response, 400, "results_too_large");
    else if (headers["hence-wait"] === "0" && !state.isSilent) response.writeHead(200, { "Hence-Session": "t" }).end(JSON.stringify([{ digest: sub, result: sub }]));
  });
  const token = async () => (state.user ? `h.${btoa(JSON.stringify({ sub: await state.user }))}.s` : Promise.reject(new Error("sign in first")));
  const hence = client([server], { key: undefined, patienceMs: 600_000, giveUpAfterMs: 600_000, token });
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

test("mutations are all sent though the watches get no answer", { timeout: 120_000 }, async (t) => {
  const it = await page(t);
  it.isSilent = true;
  const appended = ["1", "2", "3", "4"].map(it.append);
  // By now results have been kept back for long enough that the next mutation waits for them.
  await sleep(600);
  for (let call = 0; call < appended.length; call++) {
    await until(() => it.calls.length > call || t.signal.aborted);
    it.calls[call].save();
  }
  await Promise.all(appended);
  assert.deepEqual(it.live.get("me", "{}"), { data: "ada1234" });
});

test("results come between mutations that never pause, though each answer takes longer than the first hold", async (t) => {
  let saved = 0;
  const server = await gateway(t, (response) => {
    const outcomes = JSON.stringify([{ digest: `${saved}`, result: { saved, patched: 0 } }]);
    if (!response.req.url.endsWith("/watch")) setTimeout(() => ok(response.setHeader("Hence-Mutation", "1"), `w${++saved}`), 50);
    else setTimeout(() => response.writeHead(200, { "Hence-Session": "t" }).end(outcomes), 1200);
  });
  const live = new LiveResults(connectionOf(client([server], { patienceMs: 60_000 }))), shown = () => live.get("count", "{}").data;
  t.after(live.subscribe("count", "{}", () => {}));
  const add = () => live.mutate("add", "{}", (update) => update("count", (data) => ({ ...data, patched: data.patched + 1 })));
  // One always waits behind the one that is out.
  let [last, made] = [add(), 1];
  while (!shown()?.saved) {
    const earlier = last;
    [last, made] = [add(), made + 1];
    await earlier;
  }
  assert.equal(shown().saved + shown().patched, made);
  await last;
});

test("no result shows after a refresh while the token is awaited", { timeout: 120_000 }, async (t) => {
  const it = await page(t);
  for (const next of ["ada", "bob"]) {
    let signIn;
    it.user = new Promise((resolve) => (signIn = resolve));
    const refreshed = it.hence.refresh();
    await until(() => it.shown.at(-1) === undefined || t.signal.aborted);
    signIn(next);
    await refreshed;
  }
  assert.deepEqual(it.shown, ["ada", undefined, "ada", undefined, "bob"]);
});

test("results that have long been overdue do not show again while the token is awaited", { timeout: 120_000 }, async (t) => {
  let aheadMs = 0, signIn;
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + aheadMs);
  const it = await page(t);
  it.user = new Promise((resolve) => (signIn = resolve));
  const first = it.hence.refresh();
  await until(() => it.shown.at(-1) === undefined || t.signal.aborted);
  aheadMs = 700_000;
  const second = it.hence.refresh();
  await sleep(20);
  signIn("bob");
  await Promise.all([first, second]);
  await until(() => it.shown.at(-1) === "bob" || t.signal.aborted);
  assert.equal(it.shown.lastIndexOf("ada"), 0);
});
