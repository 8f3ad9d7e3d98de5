import assert from "node:assert/strict";
import { EventEmitter, on, once } from "node:events";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { client, gateway, ok, problem } from "./gateway.mjs";

/** A queue: `next()` gives what was `put`, in order. */
function channel() {
  const events = new EventEmitter(), items = on(events, "item");
  return { put: (item) => events.emit("item", item), next: async () => (await items.next()).value[0] };
}

/** A gateway that answers calls, of which `write` is a mutation, and leaves each batch for the test. */
async function watched(t, batches = channel()) {
  const server = await gateway(t, async (response, count) => {
    const { url, headers } = response.req;
    if (url.endsWith("/write")) return ok(response.setHeader("Hence-Mutation", "1"), `w${count}`);
    if (url.endsWith("/throw")) return problem(response, 422, "function_error", { "Hence-Session": `q${count}` });
    if (!url.endsWith("/watch")) return ok(response, `q${count}`);
    const answer = (token, ...outcomes) => response.writeHead(outcomes.length ? 200 : 204, { "Hence-Session": token }).end(JSON.stringify(outcomes));
    const queries = await json(response.req).catch(() => undefined);
    if (queries) batches.put({ queries, wait: headers["hence-wait"], session: headers["hence-session"], headers, response, answer });
  });
  return { ...server, next: batches.next };
}

/** Begins a watch, and gives what it is told: results, and the codes of errors. */
function watch(t, hence, name, args) {
  const told = channel(), stop = hence.watch(name, args, told.put, { onError: ({ code }) => told.put(code) });
  t.after(stop);
  return { next: told.next, stop };
}

test("a client's watches share one call, which asks again with the last token and digests", async (t) => {
  const one = await watched(t), hence = client([one]);
  const [a, b] = [watch(t, hence, "a", { id: 1 }), watch(t, hence, "b")];
  const first = await one.next();
  assert.deepEqual(first.queries, [{ function: "a", args: { id: 1 }, unless: null }, { function: "b", args: {}, unless: null }]);
  first.answer("t1", { digest: "a1", result: 1 }, { digest: "b1", error: { status: 422, code: "function_error" } });
  assert.deepEqual([await a.next(), await b.next()], [1, "function_error"]);

  (await one.next()).answer("t2");
  const third = await one.next();
  assert.deepEqual([third.wait, third.session, third.queries.map(({ unless }) => unless)], ["55000", "t2", ["a1", "b1"]]);
  third.answer("t3", null, { digest: "b2", result: null });
  assert.equal(await b.next(), null);

  const last = await one.next();
  a.stop();
  b.stop();
  await once(last.response, "close");
});

test("a mutation has the wait abandoned and its token sent, and a query does not", async (t) => {
  const one = await watched(t), hence = client([one]), a = watch(t, hence, "a");
  (await one.next()).answer("t1", { digest: "1", result: 1 });
  const waiting = await one.next();
  await hence.call("read");
  waiting.answer("t2", { digest: "2", result: 2 });
  (await one.next()).answer("t2");

  const abandoned = await one.next();
  await hence.call("write");
  abandoned.answer("t3", { digest: "3", result: "without the write" });
  const refresh = await one.next();
  assert.deepEqual([refresh.wait, refresh.session], ["0", "w6"]);
  refresh.answer("t4", { digest: "4", result: 4 });
  assert.deepEqual([await a.next(), await a.next(), await a.next()], [1, 2, 4]);
});

test("writes that come faster than answers do not starve a watch, and it lacks none that has returned", async (t) => {
  // A token here is the number of the last write that it holds, and so is a result.
  const lastWrite = (tokens = "") => Math.max(...tokens.split(",").map((token) => Number(token.slice(1))));
  const slowly = ({ answer, session }, write = lastWrite(session)) =>
    setTimeout(() => answer(`w${write}`, { digest: `d${write}`, result: write }), 40);
  const hence = client([await watched(t, { put: slowly })]), lacked = [];
  let [results, written] = [0, 0];
  t.after(hence.watch("a", {}, (write) => (results++, write >= written || lacked.push(written))));
  while (results < 3) {
    await hence.call("write");
    written = lastWrite(`${hence.session}`);
  }
  assert.deepEqual(lacked, []);
});

test("a wait moves to another gateway, and renews an expired JWT, unnoticed", async (t) => {
  let jwt = "old";
  const batches = channel(), hence = client([await watched(t, batches), await watched(t, batches)], { key: undefined, token: () => jwt });
  const a = watch(t, hence, "a");
  (await batches.next()).answer("t1", { digest: "1", result: 1 });
  const broken = await batches.next();
  broken.response.destroy();
  const moved = await batches.next();
  assert.notEqual(moved.headers.host, broken.headers.host);
  moved.answer("t2");

  const expired = await batches.next();
  jwt = "new";
  problem(expired.response, 401, "unauthorized");
  const renewed = await batches.next();
  assert.deepEqual([renewed.headers.authorization, renewed.session], ["Bearer new", "t2"]);
  renewed.answer("t3", { digest: "2", result: 2 });
  assert.deepEqual([await a.next(), await a.next()], [1, 2]);
});

test("a refusal is told to every watch, which then gets its result afresh", async (t) => {
  const one = await watched(t), a = watch(t, client([one]), "a");
  (await one.next()).answer("t1", { digest: "1", result: 1 });
  problem((await one.next()).response, 400, "lost_history");
  const again = await one.next();
  assert.deepEqual([again.session, again.queries[0].unless], [undefined, null]);
  again.answer("t2", { digest: "1", result: 1 });
  assert.deepEqual([await a.next(), await a.next(), await a.next()], [1, "lost_history", 1]);
});

test("one watch too many, or an unknown option, is refused at once", async (t) => {
  const hence = client([await watched(t)]);
  assert.throws(() => hence.watch("a", {}, () => {}, { onerror() {} }), /no option "onerror"/);
  const stops = Array.from({ length: 256 }, () => hence.watch("a", {}, () => {}));
  assert.throws(() => hence.watch("a", {}, () => {}), /256 watches at most/);
  stops.forEach((stop) => stop());
});

test("a watch follows a change of user, whether a call or its own answer shows it", async (t) => {
  const jwt = (sub) => sub && `h.${btoa(JSON.stringify({ sub }))}.s`;
  for (const [next, calls] of [["bob", true], ["bob", false], [null, false]]) {
    let user = "ada";
    const one = await watched(t), hence = client([one], { key: undefined, token: () => jwt(user) }), a = watch(t, hence, "a");
    (await one.next()).answer("t1", { digest: "1", result: 1 });
    const adas = await one.next();
    user = next;
    if (calls) await hence.call("read");
    adas.answer("t2", { digest: "2", result: "for Ada alone" });
    const again = await one.next();
    // The call may have overtaken that, which is then asked again.
    const answer = (request) => (request.answer("t3", { digest: "3", result: 3 }), one.next().then(answer));
    void answer(again);
    assert.deepEqual([await a.next(), await a.next()], [1, 3]);
    assert.deepEqual([again.wait, again.headers.authorization ?? null], ["0", next && `Bearer ${jwt(next)}`]);
    a.stop();
  }
});

test("no result lacks a write that the session has joined", async (t) => {
  const one = await watched(t), hence = client([one]), a = watch(t, hence, "a");
  const early = await one.next();
  hence.session.join("late");
  early.answer("t1", { digest: "1", result: "without the write" });
  const again = await one.next();
  again.answer("t2", { digest: "2", result: 2 });
  assert.deepEqual([await a.next(), again.wait, again.session], [2, "0", "late,t1"]);
});

test("results that take longer than the gap between the client's writes still come", async (t) => {
  const one = await watched(t), hence = client([one], { patienceMs: 60_000 }), a = watch(t, hence, "a");
  const writing = setInterval(() => hence.call("write").catch(() => {}), 100);
  t.after(() => clearInterval(writing));
  await one.next();
  for (let result, tries = 0, first = a.next(); !result; tries++) {
    assert.ok(tries < 8, "every answer was dropped");
    const slow = await one.next();
    await sleep(1600);
    slow.answer("t1", { digest: "1", result: 1 });
    result = await Promise.race([first, sleep(200)]);
  }
});

test("no wait goes to a gateway that has failed and not answered since", async (t) => {
  const [asked, gateways] = [[], ["http://one.test", "http://two.test"]];
  const fetch = async ({ origin }, { headers }) => {
    asked.push({ origin, wait: headers.get("Hence-Wait") });
    if (origin === asked[0].origin) throw new Error("no answer");
    return new Response(JSON.stringify([{ digest: String(asked.length), result: 1 }]), { headers: { "Hence-Session": "t" } });
  };
  const a = watch(t, client([], { gateways, fetch }), "a");
  for (let results = 0; results < 14; results++) await a.next();
  assert.deepEqual(asked.filter(({ origin, wait }) => origin === asked[0].origin && wait !== "0"), []);
});

test("a mutation that is held for the watches gives no outcome to the next user", async (t) => {
  let user = "ada";
  const token = () => `h.${btoa(JSON.stringify({ sub: user }))}.s`;
  const fetch = (url, { signal }) =>
    url.pathname.endsWith("/watch")
      ? new Promise((_, reject) => signal.addEventListener("abort", reject))
      : Promise.resolve(new Response("1", { headers: { "Hence-Session": "t", "Hence-Mutation": "1" } }));
  const hence = client([await watched(t)], { key: undefined, token, fetch });
  watch(t, hence, "a");
  await hence.call("first");
  await new Promise((resolve) => setTimeout(resolve, 400));
  const held = hence.call("second");
  setTimeout(() => (user = "bob"), 100);
  await assert.rejects(held, { code: "no_token" });
});

test("joins that overtake every answer do not stop the watches", async (t) => {
  const one = await watched(t), hence = client([one], { patienceMs: 60_000 }), a = watch(t, hence, "a");
  for (let round = 1; round <= 3; round++) {
    const request = await one.next();
    hence.session.join(`late${round}`);
    if (round === 3) await sleep(1100);
    request.answer(`t${round}`, { digest: `${round}`, result: round });
  }
  assert.equal(await a.next(), 3);
  const again = await one.next();
  assert.deepEqual([again.wait, again.session], ["0", "late3,t3"]);
});

test("a large result is not fetched again after a refusal, and is still given afresh", async (t) => {
  const one = await watched(t), a = watch(t, client([one]), "a"), result = "x".repeat(100_000);
  (await one.next()).answer("t1", { digest: "1", result });
  problem((await one.next()).response, 403, "forbidden");
  const again = await one.next();
  assert.deepEqual([again.queries[0].unless, again.wait], ["1", "0"]);
  again.answer("t2");
  assert.deepEqual([await a.next(), await a.next(), await a.next()], [result, "forbidden", result]);
});

test("a wait allows its queries as long as they last took, and no longer once they are quick", async (t) => {
  const one = await watched(t), timeoutOf = ({ headers }) => Number(headers["hence-timeout"]);
  watch(t, client([one], { patienceMs: 3000 }), "a");
  const slow = await one.next();
  await sleep(1700);
  slow.answer("t1", { digest: "1", result: 1 });
  const waiting = await one.next();
  assert.ok(waiting.wait !== "0" && timeoutOf(waiting) > 3300, `${timeoutOf(waiting)} ms`);
  problem(waiting.response, 503, "unavailable");
  (await one.next()).answer("t2");
  assert.equal(timeoutOf(await one.next()), 3000);
});

test("no result is older than a call that has returned in its session", async (t) => {
  for (const [name, isShared] of [["read", false], ["throw", false], ["read", true]]) {
    const one = await watched(t), hence = client([one], { patienceMs: 60_000 });
    const [a, b] = [watch(t, hence, "a"), watch(t, hence, "b")];
    (await one.next()).answer("t1", { digest: "a1", result: "none" }, { digest: "b1", result: 1 });
    const overtaken = await one.next();
    await (isShared ? client([one], { session: hence.session }) : hence).call(name).catch(() => {});
    overtaken.answer("t2", { digest: "a2", result: "secret" }, { digest: "b2", result: 2 });
    const again = await one.next();
    again.answer("t3", { digest: "a3", result: "hidden" }, null);
    assert.deepEqual([await a.next(), await a.next(), await b.next(), await b.next()], ["none", "hidden", 1, 2]);
    assert.deepEqual([again.wait, again.session, again.queries.map(({ unless }) => unless)], ["0", "q3,t2", ["a2", "b2"]]);
    a.stop();
    b.stop();
  }
});

test("reads that come faster than answers do not starve a watch, and it is behind none that has returned", async (t) => {
  // A token here is the number of the last read that it holds, and so is a result.
  const lastRead = (tokens = "") => Math.max(...tokens.split(",").map((token) => Number(token.slice(1))));
  const slowly = ({ answer, session }, read = lastRead(session)) =>
    setTimeout(() => answer(`q${read}`, { digest: `d${read}`, result: read }), 40);
  const hence = client([await watched(t, { put: slowly })], { patienceMs: 60_000 }), behind = [];
  let [results, returned] = [0, 0];
  t.after(hence.watch("a", {}, (read) => (results++, read >= returned || behind.push(returned))));
  while (results < 3) {
    await hence.call("read");
    returned = lastRead(`${hence.session}`);
  }
  assert.deepEqual(behind, []);
});

test("a listener's refresh keeps the rest of that answer from the next user, and only from them", async (t) => {
  for (const [next, told] of [["bob", "afresh"], [null, "afresh"], [new Error("signed out"), "no_token"], ["ada", "Ada's"]]) {
    let [user, refreshed, isRefreshed] = ["ada", undefined, false];
    const token = async () => (user instanceof Error ? Promise.reject(user) : user && `h.${btoa(JSON.stringify({ sub: user }))}.s`);
    const one = await watched(t), hence = client([one], { key: undefined, token, patienceMs: 60_000 });
    const signOut = () => ((user = next), (refreshed ??= hence.refresh().then(() => (isRefreshed = true))));
    const [stop, inbox] = [hence.watch("isEnded", {}, signOut, { onError() {} }), watch(t, hence, "inbox")];
    t.after(stop);
    (await one.next()).answer("t1", { digest: "1", result: true }, { digest: "1", result: "Ada's" });
    if (told !== "no_token") {
      const again = await one.next();
      assert.equal(isRefreshed, false);
      again.answer("t2", { digest: "2", result: false }, { digest: "2", result: "afresh" });
    }
    await refreshed;
    assert.equal(await inbox.next(), told);
    stop();
    inbox.stop();
  }
});

test("watches soon allow a slow query much longer, and a refresh allows what it last took", async (t) => {
  let aheadMs = 0;
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + aheadMs);
  const one = await watched(t), hence = client([one], { patienceMs: 20_000, giveUpAfterMs: 9_000_000 }), a = watch(t, hence, "a");
  const timeoutOf = ({ headers }) => Number(headers["hence-timeout"]);
  problem((await one.next()).response, 504, "timed_out");
  const slow = await one.next();
  aheadMs = 70_000;
  slow.answer("t1", { digest: "1", result: 1 });
  await a.next();
  await one.next();
  void hence.refresh();
  assert.deepEqual([timeoutOf(slow), timeoutOf(await one.next()) >= 140_000], [80_000, true]);
});

/** A gateway at which the queries named in `stuck` run out of time, and any other gives `version`. It keeps waits until `change()`. */
async function withStuck(t, ...names) {
  const [it, waits] = [{ stuck: new Set(names), version: 1 }, []];
  const serve = ({ queries, response, answer }) => {
    const late = queries.flatMap((query, place) => (it.stuck.has(query.function) ? [place] : []));
    if (late.length > 0) response.writeHead(504).end(JSON.stringify({ code: "timed_out", queries: late }));
    else answer("t", ...queries.map(() => ({ digest: `${it.version}`, result: it.version })));
  };
  const change = () => (it.version++, waits.splice(0).forEach(serve));
  const isCurrent = ({ wait, queries }) => wait !== "0" && queries.every(({ unless }) => unless === `${it.version}`);
  return Object.assign(it, await watched(t, { put: (batch) => (isCurrent(batch) ? waits.push(batch) : serve(batch)) }), { change });
}

test("a new watch whose query runs out of time holds up no other, and joins them once it ends", { timeout: 120_000 }, async (t) => {
  const one = await withStuck(t, "report", "chart"), hence = client([one], { patienceMs: 600_000, giveUpAfterMs: 600_000 });
  const [report, post, chart] = ["report", "post", "chart"].map((name) => watch(t, hence, name));
  assert.equal(await post.next(), 1);
  one.change();
  assert.equal(await post.next(), 2);
  report.stop();
  one.stuck.delete("chart");
  assert.equal(await chart.next(), 2);
});

test("a watch whose query comes to run out of time has an error while the others go on", { timeout: 120_000 }, async (t) => {
  let aheadMs = 0;
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + aheadMs);
  // Each 504 takes a third of the time for which the client tries.
  const fetch = async (...request) => {
    const response = await globalThis.fetch(...request);
    if (response.status === 504) aheadMs += 200_000;
    return response;
  };
  const one = await withStuck(t), hence = client([one], { patienceMs: 600_000, giveUpAfterMs: 600_000, fetch });
  const shown = {}, torn = [], changed = channel();
  const show = (name) => (it) => {
    shown[name] = it.code ?? it;
    queueMicrotask(() => {
      if (typeof shown.report === "number" && shown.report !== shown.post) torn.push({ ...shown });
      changed.put();
    });
  };
  for (const name of ["report", "post"]) t.after(hence.watch(name, {}, show(name), { onError: show(name) }));
  const until = async (report, post) => {
    while (shown.report !== report || shown.post !== post) await changed.next();
  };
  await until(1, 1);
  one.stuck.add("report");
  one.change();
  await until("timed_out", 2);
  one.change();
  await until("timed_out", 3);
  one.stuck.clear();
  await until(3, 3);
  assert.deepEqual(torn, []);
});

test("a watch that is tried alone does not keep the others from hearing that the session has ended", async (t) => {
  const trials = channel();
  const serve = (batch) => {
    const { queries, wait, session, response, answer } = batch, names = queries.map((query) => query.function);
    if (isRestored && session) problem(response, 400, "bad_token");
    else if (isRestored) answer("new", ...queries.map(() => ({ digest: "0", result: 0 })));
    else if (`${names}` === "report") trials.put(batch);
    else if (names.includes("report")) response.writeHead(504).end(JSON.stringify({ code: "timed_out", queries: [1] }));
    else if (wait === "0") answer("old", { digest: "1", result: 1 });
    else waits.put();
  };
  let isRestored = false;
  const waits = channel(), hence = client([await watched(t, { put: serve })], { patienceMs: 600_000, giveUpAfterMs: 600_000 });
  const post = watch(t, hence, "post");
  assert.equal(await post.next(), 1);
  await waits.next();
  watch(t, hence, "report");
  const [trial] = await Promise.all([trials.next(), waits.next()]);
  isRestored = true;
  serve(trial);
  assert.deepEqual([await post.next(), await post.next()], ["bad_token", 0]);
});

test("slow watches stay together for a third try while none has a result", async (t) => {
  const one = await watched(t), hence = client([one], { patienceMs: 600_000, giveUpAfterMs: 600_000 }), sizes = [];
  ["a", "b"].forEach((name) => watch(t, hence, name));
  for (let attempt = 0; attempt < 4; attempt++) {
    const { queries, response } = await one.next();
    sizes.push(queries.length);
    response.writeHead(504).end(JSON.stringify({ code: "timed_out", queries: [1] }));
  }
  assert.deepEqual(sizes, [2, 2, 2, 1]);
});
