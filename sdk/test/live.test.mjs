// What the hooks show. console/test/react.test.mjs has them in a browser, on a cluster.
import assert from "node:assert/strict";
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
  const hence = client([server], { key: undefined, patienceMs: 60_000, token: () => `h.${btoa(JSON.stringify({ sub: state.user }))}.s` });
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
