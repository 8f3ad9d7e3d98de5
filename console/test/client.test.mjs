// The client, as built in sdk/dist, in Chromium, against a scripted gateway.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { chromium } from "playwright-core";

/** Opens a page that has `client`, which is signed in as whoever `user` names. */
async function open(t, answer) {
  const server = createServer((request, response) => {
    if (request.method === "POST") return request.resume().on("end", () => answer(request, response));
    if (!request.url.endsWith(".js")) return response.setHeader("Content-Type", "text/html").end();
    response.setHeader("Content-Type", "text/javascript").end(readFileSync(new URL(`../../sdk/dist${request.url}`, import.meta.url)));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? String(execSync("command -v chromium")).trim() });
  t.after(() => browser.close().finally(() => server.close()));
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${server.address().port}`);
  await page.evaluate(async () => {
    const { Client } = await import("/index.js");
    const token = () => `h.${btoa(JSON.stringify({ sub: window.user }))}.s`;
    Object.assign(window, { user: "ada", client: new Client({ app: "app", gateways: [location.origin], token, patienceMs: 60_000 }) });
  });
  return page;
}

test("neither a watch nor a call gives the outcome of a user who has signed out", async (t) => {
  const page = await open(t, async ({ headers }, response) => {
    const { sub } = JSON.parse(atob(headers.authorization.split(".")[1]));
    if (sub === "ada") await page.evaluate(() => (window.user = "bob"));
    response.setHeader("Hence-Session", "t").end(JSON.stringify([{ digest: sub, result: sub }]));
  });
  const shown = await page.evaluate(async () => {
    const { promise, resolve } = Promise.withResolvers();
    const watched = await promise.finally(window.client.watch("me", {}, resolve));
    window.user = "ada";
    return [watched, await window.client.call("me").catch(({ code }) => code)];
  });
  assert.deepEqual(shown, ["bob", "no_token"]);
});

test("a refusal of the browser's own second copy does not say that nothing was applied", async (t) => {
  let copies = 0;
  const page = await open(t, ({ socket }, response) =>
    ++copies === 1 ? socket.resetAndDestroy() : response.writeHead(401).end(`{"code":"unauthorized"}`),
  );
  const applied = await page.evaluate(() => window.client.call("pay").catch((error) => error.applied));
  assert.deepEqual([copies, applied], [2, "unknown"]);
});

test("eight watching clients leave the browser a connection for calls, and all get news", async (t) => {
  let [value, waiting] = [1, []];
  const answer = (response) => response.setHeader("Hence-Session", "t").end(JSON.stringify([{ digest: `${value}`, result: value }]));
  const page = await open(t, ({ url, headers }, response) => {
    if (Number(headers["hence-wait"]) && value === 1) return waiting.push(response);
    if (url.endsWith("/add")) value++;
    [response, ...(value > 1 ? waiting.splice(0) : [])].forEach(answer);
  });
  const results = await page.evaluate(async () => {
    const options = { app: "app", gateways: [location.origin], giveUpAfterMs: 20_000 };
    const clients = Array.from({ length: 8 }, () => new window.client.constructor(options));
    const news = clients.map((client) => new Promise((resolve) => client.watch("count", {}, (count) => count > 1 && resolve(true))));
    await new Promise((resolve) => setTimeout(resolve, 1500));
    await clients[0].call("add");
    return Promise.all(news);
  });
  assert.deepEqual(results, Array(8).fill(true));
});

test("a watch that waits on a dead connection asks again when the browser is back online", async (t) => {
  let [result, onWait] = ["before"];
  const isWaiting = new Promise((resolve) => (onWait = resolve));
  const page = await open(t, ({ headers }, response) => {
    if (headers["hence-wait"] !== "0") return onWait();
    response.setHeader("Hence-Session", "t").end(JSON.stringify([{ digest: result, result }]));
  });
  await page.evaluate(() => void window.client.watch("word", {}, (word) => (document.body.textContent = word)));
  await isWaiting;
  result = "after";
  await page.evaluate(() => dispatchEvent(new Event("online")));
  await page.getByText("after").waitFor();
});
