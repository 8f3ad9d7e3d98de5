// What every client must do, against scripted gateways.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gateway, ok, problem } from "../test/gateway.mjs";
import { clients } from "./clients.mjs";

const sent = ({ seen }, header) => seen.map((headers) => headers[header]);
const dateOf = (key) => parseInt(key.replace("-", "").slice(0, 12), 16);

for (const [language, open] of Object.entries(clients)) {
  // No gateway is given up for slowness unless a test asks for that.
  const client = (t, gateways, options) => open(t, { app: "a", key: "k", gateways: gateways.map(({ url }) => url), patienceMs: 30_000, ...options });
  const must = (name, body) => test(`${language}: ${name}`, body);

  must("an answer's token replaces just those that its request sent", async (t) => {
    const held = [];
    const one = await gateway(t, (response, count) => {
      if (count === 1 || count > 4) return ok(response, `t${count}`);
      if (held.push(() => ok(response, `t${count}`)) === 3) held.forEach((answer) => answer());
    });
    const hence = client(t, [one]);
    assert.equal(await hence.call("f"), 7);
    await Promise.all([1, 2, 3].map(() => hence.call("f")));
    await hence.call("f");
    assert.deepEqual(sent(one, "hence-session").map((it) => it?.split(",").sort().join()), [undefined, "t1", "t1", "t1", "t2,t3,t4"]);
    assert.equal(await hence.join(""), "t5");
  });

  must("tokens that do not fit a header are joined first", async (t) => {
    const [tokens, covered] = [Array.from({ length: 100 }, (_, n) => `${n}`.padEnd(200, "x")), new Map()];
    const one = await gateway(t, (response, count) => {
      const header = response.req.headers["hence-session"];
      covered.set(`j${count}`, header.split(",").flatMap((token) => covered.get(token) ?? token));
      response.writeHead(header.length > 6000 ? 431 : 200, { "Hence-Session": `j${count}` }).end(JSON.stringify(response.req.url));
    });
    const hence = client(t, [one]);
    await hence.join(tokens.join());
    assert.equal(await hence.call("f/é"), "/v1/apps/a/call/f%2F%C3%A9");
    assert.deepEqual(covered.get(await hence.join("")).sort(), tokens.sort());
  });

  must("a call goes round broken, silent and false gateways with one UUIDv7", async (t) => {
    const troubles = [
      (response) => response.destroy(),
      () => {},
      (response) => problem(response, 503, "no_lease"),
      (response) => response.end("7"),
      (response) => response.writeHead(200, { "Hence-Session": "t" }).end("{"),
    ];
    const all = await Promise.all([1, 2, 3].map(() => gateway(t, (response) => (troubles.shift() ?? ok)(response, "t"))));
    assert.equal(await client(t, all, { patienceMs: 1000 }).call("f"), 7);
    const [key, ...others] = new Set(all.flatMap((it) => sent(it, "idempotency-key")));
    assert.deepEqual([others, all.every(({ seen }) => seen.length > 0), troubles], [[], true, []]);
    assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
    assert.ok(Math.abs(dateOf(key) - Date.now()) < 120_000);
  });

  must("an answer that is cut at any byte is asked for again", async (t) => {
    for (const [status, body] of [[200, "123456"], [422, '{"code":"function_error"}']]) {
      const whole = `HTTP/1.1 ${status} X\r\nHence-Session: t\r\nConnection: close\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
      await Promise.all(Array.from(whole, async (_, length) => {
        if (length % 4 !== whole.length % 4 && length < whole.length - 3) return;
        const one = await gateway(t, ({ req }, count) => req.resume().on("end", () => req.socket.end(count === 1 ? whole.slice(0, length) : whole)));
        assert.equal(await client(t, [one]).call("f").catch(({ code }) => code), status === 200 ? 123456 : "function_error", whole.slice(0, length));
      }));
    }
  });

  must("an upload that is not read gets more patience", async (t) => {
    const one = await gateway(t, (response, count) => count > 1 && response.req.resume().on("end", () => ok(response, "t")));
    await client(t, [one], { patienceMs: 500 }).call("f", JSON.stringify("x".repeat(32 << 20)));
    const [first, second] = sent(one, "hence-timeout").map(Number);
    assert.ok(second > first, `${first} and then ${second}`);
  });

  must("text is sent as UTF-8, so that a body has one size in every client", async (t) => {
    const [args, bodies] = ['["é😀","\\ud800"]', []];
    const one = await gateway(t, async (response) => ok(response, `${bodies.push(await text(response.req))}`));
    await client(t, [one]).call("f", args);
    assert.deepEqual(bodies, [args]);
  });

  must("a token that no header can hold ends its session as any bad token does", async (t) => {
    const one = await gateway(t, (response) => (response.req.headers["hence-session"] ? problem(response, 400, "bad_token") : ok(response, "new")));
    const hence = client(t, [one]);
    await hence.join("a\nb😀");
    await assert.rejects(hence.call("f"), { code: "bad_token", applied: "no" });
    assert.equal(await hence.call("f"), 7);
  });

  must("a 429 is tried again at the same gateway, after Retry-After", async (t) => {
    const times = [];
    const answer = (response) => (times.push(performance.now()) === 1 ? problem(response, 429, "overloaded", { "Retry-After": "1" }) : ok(response, "t"));
    const all = [await gateway(t, answer), await gateway(t, answer)];
    await client(t, all).call("f");
    assert.deepEqual([all.map(({ seen }) => seen.length).sort(), times[1] - times[0] > 990], [[0, 2], true]);
  });

  must("an answer that keeps arriving is read to its end, but not for ever", async (t) => {
    const slow = await gateway(t, async (response) => {
      response.writeHead(200, { "Hence-Session": "t" });
      for (let n = 0; !response.destroyed && (n < 60 || response.req.url.endsWith("endless")); n++) await sleep(50, response.write(" "));
      response.end('"é"');
    });
    assert.deepEqual([await client(t, [slow], { patienceMs: 1500 }).call("f"), slow.seen.length], ["é", 1]);
    await assert.rejects(client(t, [slow], { giveUpAfterMs: 500 }).call("endless"), { code: "unreachable", applied: "unknown" });
  });

  for (const [what, answers, options, applied] of [
    ["a refusal", [[404, "no_such_function"]], {}, "no"],
    ["a refusal after an attempt that may have counted", [[503, "unavailable"], [404, "no_such_function"]], {}, "unknown"],
    ["a refusal of a key that was given", [[404, "no_such_function"]], { idempotencyKey: "mine" }, "unknown"],
    ["a function's error, even then", [[504, "timed_out"], [422, "function_error"]], { idempotencyKey: "mine" }, "no"],
    ["an expired key", [[410, "key_expired"]], {}, "unknown"],
    ["a proxy's own refusal", [[403]], {}, "unknown"],
  ]) {
    must(`${what} says that applied is ${applied}`, async (t) => {
      const one = await gateway(t, (response, count) => problem(response, ...answers[count - 1]));
      const [error, [status, code = `http_${status}`]] = [await client(t, [one]).call("f", "{}", options).catch((it) => it), answers.at(-1)];
      assert.deepEqual([error.status, error.code, error.applied, error.idempotencyKey], [status, code, applied, sent(one, "idempotency-key")[0]]);
    });
  }

  must("a token that the cluster will never take is reported once, and a new session begins", async (t) => {
    const one = await gateway(t, (response, count) => (count === 1 ? problem(response, 400, "lost_history") : ok(response, "new")));
    const hence = client(t, [one]);
    await hence.join("old");
    await assert.rejects(hence.call("f"), { code: "lost_history", applied: "no" });
    await hence.call("f");
    assert.deepEqual(sent(one, "hence-session"), ["old", undefined]);
  });

  must("a wrong clock fails one call, and later keys have the cluster's date", async (t) => {
    const now = Date.now() + 86_400_000;
    const one = await gateway(t, (response, count) =>
      count === 1 ? response.writeHead(410).end(JSON.stringify({ code: "key_expired", detail: "", now })) : ok(response, "t"));
    const hence = client(t, [one]);
    await assert.rejects(hence.call("f"), { code: "key_expired" });
    await hence.call("f");
    assert.ok(Math.abs(dateOf(sent(one, "idempotency-key")[1]) - now) < 120_000);
  });

  must("what a header would change is never sent", async (t) => {
    const one = await gateway(t, (response) => ok(response, "t"));
    const hence = client(t, [one]);
    for (const options of [{ idempotencyKey: "" }, { idempotencyKey: "a " }, { user: " ada" }, { user: "a\r\nb: c" }]) {
      await assert.rejects(hence.call("f", "{}", options), { name: "TypeError" });
    }
    assert.deepEqual(one.seen, []);
  });

  must("calls reuse their connections", async (t) => {
    const ports = new Set();
    const one = await gateway(t, (response) => {
      ports.add(response.socket.remotePort);
      response.writeHead(200, { "Hence-Session": "t", "Content-Length": 1 }).end("7");
    });
    const hence = client(t, [one]);
    for (let n = 0; n < 20; n++) await hence.call("f");
    assert.ok(ports.size < 5, `${ports.size}`);
  });
}

test("python: an integer that JavaScript would round is refused", async (t) => {
  const one = await gateway(t, (response) => ok(response, "t"));
  const hence = clients.python(t, { app: "a", gateways: [one.url] });
  await assert.rejects(hence.call("f", '{"ids": [9223372036854775807]}'), /send it as a string/);
  assert.equal(await hence.call("f", '[9007199254740992, "9223372036854775807", 0.12345678901234566]'), 7);
});

test("python: processes that a fork has made share no connection", async (t) => {
  const ports = new Set();
  const one = await gateway(t, (response) => {
    ports.add(response.socket.remotePort);
    response.writeHead(200, { "Hence-Session": "t", "Content-Length": 1 }).end("7");
  });
  const hence = clients.python(t, { app: "a", gateways: [one.url], patienceMs: 30_000 });
  await hence.call("parent");
  assert.deepEqual(await hence.order("call_in_forks", ["first", "second"]), [0, 0]);
  await hence.call("parent");
  assert.equal(ports.size, 3);
});

test("python: a child does not inherit a session's lock from another thread", async (t) => {
  const one = await gateway(t, (response) => ok(response, "t"));
  assert.equal(await clients.python(t, { app: "a", gateways: [one.url] }).order("fork_during_join"), 0);
});

test("python: a fork waits until no thread is making a connection, and so holds a lock of OpenSSL's", async (t) => {
  const server = createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hence = clients.python(t, { app: "a", gateways: [`https://127.0.0.1:${server.address().port}`], patienceMs: 60_000 });
  hence.call("f").catch(() => {});
  const [socket] = await once(server, "connection");
  server.close();
  const forked = hence.order("fork").then(() => "forked");
  const first = await Promise.race([forked, sleep(500, "waited")]);
  socket.destroy();
  assert.deepEqual([first, await forked], ["waited", "forked"]);
});

test("python: a result may be nested more deeply than Python recurses", async (t) => {
  const core = { "]": ['"[', {}], NaN: null };
  const body = `${'["]",{"a":[]},'.repeat(20_000)}${JSON.stringify(core)}${"]".repeat(20_000)}`;
  const one = await gateway(t, (response) => response.writeHead(200, { "Hence-Session": "t" }).end(body));
  assert.deepEqual(await clients.python(t, { app: "a", gateways: [one.url] }).order("unwrap", "f"), [20_000, core]);
});
