import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Client, Session, newKey } from "../dist/index.js";
import { client, gateway, ok, problem } from "./gateway.mjs";

const keys = (...gateways) => new Set(gateways.flatMap(({ seen }) => seen.map((headers) => headers["idempotency-key"])));

test("keys are UUIDv7s of the present time", () => {
  const before = Date.now(), key = newKey(), time = parseInt(key.replace("-", "").slice(0, 12), 16);
  assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  assert.ok(before <= time && time <= Date.now());
  assert.notEqual(key, newKey());
});

test("the tokens of parallel calls are all sent on, and then replaced by one", async (t) => {
  const held = [];
  const one = await gateway(t, (response, count) => {
    if (count !== 2 && count !== 3) ok(response, `t${count}`);
    else if (held.push(response) === 2) held.forEach((response, i) => ok(response, `t${i + 2}`));
  });
  const hence = client([one]);
  assert.equal(await hence.call("f"), 7);
  await Promise.all([hence.call("f"), hence.call("f")]);
  await hence.call("f");
  assert.deepEqual(one.seen.map((headers) => headers["hence-session"]?.split(",").sort()), [undefined, ["t1"], ["t1"], ["t2", "t3"]]);
  assert.equal(`${hence.session}`, "t4");
});

test("however many calls run at once, the header stays short and covers them all", async (t) => {
  const covers = new Map();
  const union = (header = "") => new Set(header.split(",").flatMap((token) => covers.get(token) ?? []));
  const one = await gateway(t, (response, count) => {
    covers.set(`t${count}`, [count, ...union(one.seen[count - 1]["hence-session"])]);
    setTimeout(() => ok(response, `t${count}`), (count * 7) % 5);
  });
  const hence = client([one]);
  await Promise.all(Array.from({ length: 200 }, () => hence.call("f")));
  assert.ok(one.seen.every((headers) => (headers["hence-session"] ?? "").split(",").length <= 16));
  assert.equal(union(`${hence.session}`).size, one.seen.length);
});

test("a call goes round broken, silent and refusing gateways with one key", async (t) => {
  const all = [
    await gateway(t, (response) => response.destroy()),
    await gateway(t, () => {}),
    await gateway(t, (response, count) => (count < 2 ? problem(response, 503, "unavailable") : ok(response, "t"))),
  ];
  assert.equal(await client(all, { patienceMs: 50 }).call("f"), 7);
  assert.equal(keys(...all).size, 1);
});

test("an affinity keeps to one gateway, in every client, and leaves one that is down", async (t) => {
  let down;
  const all = [];
  for (let i = 0; i < 5; i++) all.push(await gateway(t, (response) => (down === i ? problem(response, 503, "no_lease") : ok(response, "t"))));
  const counts = () => all.map(({ seen }) => seen.length);
  for (let i = 0; i < 4; i++) await client(i % 2 ? all : [...all].reverse(), { affinity: "ada" }).call("f");
  down = counts().indexOf(4);
  const hence = client(all, { affinity: "ada" });
  for (let i = 0; i < 3; i++) await hence.call("f");
  assert.deepEqual(counts().sort(), [0, 0, 0, 3, 5]);
  for (let user = 0; user < 200; user++) await hence.call("f", {}, { affinity: `u${user}` });
  assert.ok(counts().every((count, i) => i === down || count > 20));
});

test("Retry-After is respected", async (t) => {
  const times = [];
  const one = await gateway(t, (response) => (times.push(performance.now()) < 2 ? problem(response, 429, "busy", { "Retry-After": "1" }) : ok(response, "t")));
  await client([one]).call("f");
  assert.ok(times[1] - times[0] >= 990);
});

test("a function's error is final, and its token is kept", async (t) => {
  const one = await gateway(t, (response) => problem(response, 422, "function_error", { "Hence-Session": "t" }));
  const hence = client([one]);
  await assert.rejects(hence.call("f"), { code: "function_error", status: 422, applied: "no", message: "why" });
  assert.deepEqual([one.seen.length, `${hence.session}`], [1, "t"]);
});

test("giving up says that the outcome is unknown, and with which key to find it out", async (t) => {
  const one = await gateway(t, (response) => problem(response, 503, "unavailable"));
  await assert.rejects(client([one], { giveUpAfterMs: 200 }).call("f", {}, { idempotencyKey: "mine" }), { applied: "unknown", idempotencyKey: "mine" });
});

test("a wrong clock never changes a call's key, and later keys are dated by the cluster's", async (t) => {
  for (const [status, code, error] of [[410, "key_expired", 9e6], [400, "key_from_future", -9e6]]) {
    const now = Date.now() + error;
    const fresh = await gateway(t, (response, count) => (count === 1 ? response.writeHead(status).end(JSON.stringify({ code, now })) : ok(response, "t")));
    const hence = client([fresh]);
    await assert.rejects(hence.call("f"), { code, applied: "unknown" });
    assert.equal(await hence.call("f"), 7);
    const date = parseInt(fresh.seen[1]["idempotency-key"].replace("-", "").slice(0, 12), 16);
    assert.ok(fresh.seen.length === 2 && now <= date && date <= Date.now() + error);
  }

  const tried = await gateway(t, (response, count) => (count === 1 ? response.destroy() : problem(response, 410, "key_expired")));
  await assert.rejects(client([tried]).call("f"), { code: "key_expired", applied: "unknown" });
  assert.equal(keys(tried).size, 1);
});

test("later keys have no date if the cluster refuses its own", async (t) => {
  const isDated = (request) => /^\w{8}-\w{4}-7/.test(request["idempotency-key"]);
  const refuse = (response) => response.writeHead(410).end(JSON.stringify({ code: "key_expired", now: Date.now() }));
  const one = await gateway(t, (response, count) => (isDated(one.seen[count - 1]) ? refuse(response) : ok(response, "t")));
  const hence = client([one]);
  await assert.rejects(hence.call("f"), { code: "key_expired", applied: "unknown" });
  assert.deepEqual([await hence.call("f"), await hence.call("f"), keys(one).size], [7, 7, 3]);
});

test("a key that was only seconds too old is followed by dated ones", async (t) => {
  const refuse = (response) => response.writeHead(410).end(JSON.stringify({ code: "key_expired", now: Date.now() + 10_000 }));
  const one = await gateway(t, (response, count) => (count === 1 ? refuse(response) : ok(response, "t")));
  const hence = client([one]);
  await assert.rejects(hence.call("f"), { code: "key_expired", applied: "unknown" });
  await hence.call("f");
  assert.match(one.seen[1]["idempotency-key"], /^\w{8}-\w{4}-7/);
});

test("a refusal says that nothing was applied only of a key that was never sent before", async (t) => {
  const hence = client([await gateway(t, (response) => problem(response, 401, "unauthorized"))]);
  await assert.rejects(hence.call("f"), { applied: "no" });
  await assert.rejects(hence.call("f", {}, { idempotencyKey: "mine" }), { applied: "unknown" });
});

test("a key that is empty, or that a header would trim, is never sent", async (t) => {
  const one = await gateway(t, (response) => ok(response, "t"));
  for (const idempotencyKey of ["", " ", "x1 ", "\tx1", "x1\n"]) await assert.rejects(client([one]).call("f", {}, { idempotencyKey }), TypeError);
  assert.equal(one.seen.length, 0);
});

test("a given key is not sent again after the device has slept", async (t) => {
  const asleepUntil = Date.now() + 7_200_000;
  const one = await gateway(t, (response, count) => {
    t.mock.method(Date, "now", () => asleepUntil);
    if (count === 1) response.destroy();
    else ok(response, "t");
  });
  await assert.rejects(client([one]).call("f", {}, { idempotencyKey: "mine" }), { applied: "unknown" });
});

test("more tokens than fit a header are joined first, and the call sees them all", async () => {
  const tokens = Array.from({ length: 2000 }, (_, i) => `token ${i}`.padEnd(39, "-"));
  const covers = new Map(tokens.map((token) => [token, [token]]));
  const fetch = async (url, { headers }) => {
    const sent = headers.get("Hence-Session"), token = `t${covers.size}`;
    if (sent.length > 8000) return new Response("", { status: 431 });
    covers.set(token, [...new Set(sent.split(",").flatMap((one) => covers.get(one)))]);
    return new Response(url.pathname.endsWith("/session") ? "null" : `${covers.get(token).length}`, { headers: { "Hence-Session": token } });
  };
  const hence = client([{ url: "http://gateway" }], { fetch, session: new Session(tokens.join()) });
  assert.deepEqual(await Promise.all([hence.call("f"), hence.call("f")]), [2000, 2000]);
});

test("a signal stops a call", async (t) => {
  const stop = new AbortController(), one = await gateway(t, () => stop.abort());
  await assert.rejects(client([one]).call("f", {}, { signal: stop.signal }), { name: "AbortError" });
});

test("sessions can be saved and handed over", () => {
  const session = new Session("a, b");
  session.join(`${new Session("b,c")}`);
  assert.equal(`${session}`, "a,b,c");
});

test("a write with a kept token is seen by the client's next call, if the guide's recipe is followed", async (t) => {
  const guide = await readFile(new URL("../../docs/guide/late-writes.md", import.meta.url), "utf8");
  const [, afterwards] = guide.match(/Afterwards call `(.*?)`/);
  const one = await gateway(t, (response, count) => ok(response, `t${count}`));
  const hence = client([one]), session = new Session("kept");
  await hence.call("remove", {}, { session });
  new Function("client", "session", afterwards)(hence, session);
  await hence.call("read");
  assert.deepEqual(one.seen.map((headers) => headers["hence-session"]), ["kept", "t1"]);
});

test("calls that have waited their turn keep off a gateway that has meanwhile failed", async () => {
  let silent, wasted = 0;
  const fetch = async ({ host }) => {
    if (host !== (silent ??= host)) return new Response("7", { headers: { "Hence-Session": "t" } });
    wasted++;
    throw new Error("timed out");
  };
  const hence = client([{ url: "http://one" }, { url: "http://two" }], { fetch });
  await Promise.all(Array.from({ length: 600 }, () => hence.call("f")));
  assert.ok(wasted < 100, `${wasted} calls went to the silent gateway`);
});

test("a signal stops a call that is waiting its turn, or pausing", { timeout: 20_000 }, async (t) => {
  const stop = new AbortController(), stopRest = new AbortController();
  t.after(() => stopRest.abort());
  const silent = await gateway(t, () => {}), full = await gateway(t, (response) => problem(response, 429, "overloaded", { "Retry-After": "40" }));
  const busy = client([silent], { patienceMs: 50_000 });
  for (let i = 0; i < 16; i++) busy.call("f", {}, { signal: stopRest.signal }).catch(() => {});
  const calls = [busy, client([full])].map((hence) => hence.call("f", {}, { signal: stop.signal }));
  setTimeout(() => stop.abort(), 200);
  await Promise.all(calls.map((call) => assert.rejects(call, { name: "AbortError" })));
});

test("a proxy's own answer says nothing of the writes", async (t) => {
  for (const status of [200, 204, 400, 422, 499]) {
    const proxy = await gateway(t, (response) => response.writeHead(status).end("<html>"));
    await assert.rejects(client([proxy], { giveUpAfterMs: 100 }).call("f"), { name: "HenceError", applied: "unknown" });
  }
});

test("a 200 without a session token is no gateway's, and the call goes on with its key", async (t) => {
  const portal = (response) => response.writeHead(200).end('{"login":"required"}');
  const one = await gateway(t, (response, count) => (count < 2 ? portal(response) : ok(response, "t")));
  assert.equal(await client([one]).call("f"), 7);
  assert.equal(keys(one).size, 1);
  await assert.rejects(client([await gateway(t, portal)], { giveUpAfterMs: 100 }).call("f"), { code: "unreachable", applied: "unknown" });
});

test("patience that has doubled many times still fits a timer", async (t) => {
  const one = await gateway(t, (response, count) => (count < 4 ? problem(response, 504, "timed_out") : ok(response, "t")));
  assert.equal(await client([one], { giveUpAfterMs: Infinity, patienceMs: 2 ** 30 }).call("f"), 7);
  assert.ok(one.seen.every((headers) => headers["hence-timeout"] < 2 ** 31));
});

test("tokens that the cluster will never take are reported once, and then a new session begins", async (t) => {
  for (const code of ["lost_history", "bad_token"]) {
    const one = await gateway(t, (response, count) =>
      one.seen[count - 1]["hence-session"]?.includes("old") ? problem(response, 400, code) : ok(response, "new"),
    );
    const hence = client([one], { session: new Session("old1,old2") });
    await assert.rejects(hence.call("f"), { code, status: 400, applied: "no" });
    assert.equal(await hence.call("f"), 7);
    assert.deepEqual(one.seen.map((headers) => headers["hence-session"]), ["old1,old2", undefined]);
    assert.equal(`${hence.session}`, "new");
  }
});

test("a session outlasts any other refusal", async (t) => {
  const one = await gateway(t, (response) => problem(response, 400, "token_too_old"));
  const hence = client([one], { session: new Session("old") });
  await assert.rejects(hence.call("f"), { code: "token_too_old" });
  assert.equal(`${hence.session}`, "old");
});

test("an unknown option is refused by name, and nothing is sent", async () => {
  const options = { app: "app", key: "key", gateways: ["http://gateway.test"], fetch: () => assert.fail("it was sent") };
  assert.throws(() => new Client({ ...options, sesion: new Session() }), /no option "sesion"/);
  const client = new Client({ ...options, giveUpAfterMs: 1 });
  await assert.rejects(client.call("pay", {}, { key: "order 7" }), /no option "key": the options are idempotencyKey/);
});

const jwt = (sub, serial) => `h.${Buffer.from(JSON.stringify({ sub, serial })).toString("base64url")}.s`;
const signedIn = (gateways, token) => client(gateways, { key: undefined, token });
const bearers = ({ seen }) => seen.map((headers) => headers.authorization?.slice("Bearer ".length));

test("each attempt has the latest token, and a 401 is retried once if there is a newer one", async (t) => {
  const one = await gateway(t, (response, count) => problem(response, ...(count === 1 ? [503, "starting"] : [401, "unauthorized"])));
  let serial = 0;
  await assert.rejects(signedIn([one], async () => jwt("ada", ++serial)).call("f"), { status: 401, applied: "unknown" });
  assert.deepEqual([bearers(one), keys(one).size], [[1, 2, 3].map((serial) => jwt("ada", serial)), 1]);
  await assert.rejects(signedIn([one], () => jwt("ada", 0)).call("f"), { status: 401, applied: "no" });
  assert.equal(one.seen.length, 4);
});

test("a call is not retried as another user, or as nobody, who would apply it again", async (t) => {
  for (const next of [() => jwt("bob"), () => null, () => Promise.reject(new Error("offline"))]) {
    const one = await gateway(t, (response) => problem(response, 503, "unavailable"));
    const hence = signedIn([one], () => (one.seen.length === 0 ? jwt("ada") : next()));
    await assert.rejects(hence.call("f"), { code: "no_token", applied: "unknown" });
    assert.deepEqual(bearers(one), [jwt("ada")]);
  }
});

test("a key acts for a user, and a client with no credential sends none", async (t) => {
  const one = await gateway(t, (response) => ok(response, "t"));
  await client([one], { user: "ada" }).call("f", {}, { user: "Zoë 李" });
  await signedIn([one], () => null).call("f");
  await signedIn([one]).call("f");
  assert.equal(Buffer.from(one.seen[0]["hence-user"], "latin1").toString(), "Zoë 李");
  assert.deepEqual(bearers(one), ["k", undefined, undefined]);
  await assert.rejects(client([one]).call("f", {}, { user: "ada " }), TypeError);
  await assert.rejects(signedIn([one], jwt("ada")).call("f", {}, { user: "bob" }), TypeError);
  assert.throws(() => client([one], { token: jwt("ada") }), TypeError);
});

test("an error has the data of an AppError", async (t) => {
  const body = JSON.stringify({ code: "function_error", detail: "why", data: { taken: ["ada"] } });
  const one = await gateway(t, (response) => response.writeHead(422, { "Hence-Session": "t" }).end(body));
  await assert.rejects(client([one]).call("f"), { applied: "no", data: { taken: ["ada"] } });
});

test("an idempotency key of any script is sent as UTF-8", async (t) => {
  const only = await gateway(t, (response) => ok(response, "t"));
  await client([only]).call("f", {}, { idempotencyKey: "Zoé 小明" });
  assert.equal(Buffer.from(only.seen[0]["idempotency-key"], "latin1").toString(), "Zoé 小明");
});

test("gateways that are not a list of URLs are refused at once", () => {
  for (const gateways of [undefined, [], "http://gateway.test", ["gateway.test:7700"], [undefined]]) {
    assert.throws(() => client([], { gateways }), { name: "TypeError", message: /as in gateways: \["http:/ });
  }
});

test("a call that is between attempts when another ends its session is refused too", async (t) => {
  const one = await gateway(t, (response, count) => {
    if (count === 1) problem(response.setHeader("Retry-After", "1"), 503, "unavailable");
    else if (one.seen[count - 1]["hence-session"]) problem(response, 400, "lost_history");
    else ok(response, "new");
  });
  const hence = client([one], { session: new Session("old") });
  await Promise.all([1, 2].map(() => assert.rejects(hence.call("f"), { code: "lost_history" })));
});

test("an answer that keeps arriving is read to its end, and one that stops is asked for again", async (t) => {
  const bytes = Buffer.from(JSON.stringify("é".repeat(30)));
  const slow = await gateway(t, async (response, count) => {
    response.writeHead(200, { "Hence-Session": "t" });
    for (const byte of bytes.subarray(0, count === 1 ? 5 : undefined)) {
      response.write(Buffer.of(byte));
      await new Promise((wake) => setTimeout(wake, 50));
    }
    if (count > 1) response.end();
  });
  assert.equal(await client([slow], { patienceMs: 1000 }).call("f"), "é".repeat(30));
  assert.equal(slow.seen.length, 2);
});

test("an answer that trickles for ever is given up", async (t) => {
  const endless = await gateway(t, (response) => {
    const timer = setInterval(() => response.write(" "), 20);
    response.writeHead(200, { "Hence-Session": "t" }).on("close", () => clearInterval(timer));
  });
  await assert.rejects(client([endless], { giveUpAfterMs: 500 }).call("f"), { code: "unreachable", applied: "unknown" });
});

test("a large body that was too slow to arrive is sent only once more", async (t) => {
  // It takes over twenty times the client's patience.
  const slow = await gateway(t, (response) => setTimeout(() => ok(response, "t"), 1100));
  const attempts = [];
  const fetch = (...request) => (attempts.push(request), globalThis.fetch(...request));
  assert.equal(await client([slow], { patienceMs: 50, fetch }).call("f", "x".repeat(500_000)), 7);
  assert.ok(attempts.length <= 2, `${attempts.length} attempts`);
});
