// The shop's routes, as other parties' own software sees them: a payment provider's, a feed reader's and a browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { connect } from "node:http2";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";
import Parser from "rss-parser";
import Stripe from "stripe";
import { dir, fromRoot, hence, launchBrowser, program, removeCluster, startCluster } from "./cluster.mjs";

const secret = "whsec_of_this_test";
let shop;

before(() => {
  startCluster(25000);
  hence("deploy", fromRoot("examples/shop"));
  execFileSync(program, ["secret", "shop", "WEBHOOK_KEY", "--dir", dir], { input: secret });
  shop = hence("routes", "shop", "--url");
});

after(removeCluster);

function signed(id, seller, item, signing) {
  const body = JSON.stringify({ id, type: "payment_intent.succeeded", data: { object: { amount: 250, metadata: { seller, item } } } }, null, 2);
  return { method: "POST", body, headers: { "stripe-signature": Stripe.webhooks.generateTestHeaderString({ payload: body, secret, ...signing }) } };
}

test("copies of a signed event pay once, and forged ones pay nothing", async () => {
  const send = (signing) => fetch(`${shop}/payments`, signed("evt_1", "ada", "Tea", signing));
  const seconds = Math.floor(Date.now() / 1000);
  assert.equal((await send({ secret: "another" })).status, 401);
  assert.equal((await send({ timestamp: seconds - 3600 })).status, 401);
  const copies = await Promise.all([0, 0, 1, 2, 3].map((age) => send({ timestamp: seconds - age })));
  assert.deepEqual(copies.map(({ status }) => status), Array(5).fill(204));
  const session = copies.map(({ headers }) => headers.get("Hence-Session")).join();
  const headers = { Authorization: `Bearer ${hence("key", "shop")}`, "Hence-User": "ada", "Hence-Session": session };
  assert.equal(await (await fetch(`${shop}/takings`, { headers })).text(), "250");
});

test("a sale that came over HTTP/2 is in the feed, as text", async (t) => {
  const item = `<b>Crème & "brûlée"</b> 🍮`;
  const connection = connect(shop);
  t.after(() => connection.close());
  const { body, headers } = signed("evt_2", "zoë", item);
  const [answer] = await once(connection.request({ ":method": "POST", ":path": "/payments", ...headers }).end(body).resume(), "response");
  const path = `/sellers/zo%C3%AB/feed.xml?session=${answer["hence-session"]}`;
  for (const feed of [await new Parser().parseURL(shop + path), await new Parser().parseString(await text(connection.request({ ":path": path })))]) {
    assert.deepEqual([feed.title, ...feed.items.map(({ title }) => title)], ["zoë", item]);
  }
});

test("HTTP/2 takes as many cookies as HTTP/1.1, and gets headers that have outer spaces", async (t) => {
  mkdirSync(join(dir, "cookies"));
  const answer = `({ headers: { "X-Cookies": " " + headers.cookie.split("; ").length + "\\t" } })`;
  writeFileSync(join(dir, "cookies/index.js"), `import { route } from "hence"; export const home = route.get("/", (ctx, { headers }) => ${answer});`);
  hence("deploy", join(dir, "cookies"));
  const connection = connect(hence("routes", "cookies", "--url"));
  t.after(() => connection.close());
  const [head] = await once(connection.request({ cookie: Array.from({ length: 150 }, (_, n) => `c${n}=1`) }), "response");
  assert.deepEqual([head[":status"], head["x-cookies"]], [204, "150"]);
});

test("one app's page gets nothing of another's", async (t) => {
  const [first, second] = ["first", "second"].map((name) => {
    mkdirSync(join(dir, name));
    const response = { headers: { "Content-Type": "text/html", "Set-Cookie": `${name}=1` }, body: name };
    writeFileSync(join(dir, name, "index.js"), `import { route } from "hence"; export const home = route.get("/", () => (${JSON.stringify(response)}));`);
    hence("deploy", join(dir, name));
    return hence("routes", name, "--url");
  });
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(first);
  await page.evaluate(() => localStorage.setItem("mine", "1"));
  await page.goto(second);
  const look = async (other) => [document.cookie, localStorage.length, await fetch(other).then(() => "read", () => "refused")];
  assert.deepEqual(await page.evaluate(look, first), ["second=1", 0, "refused"]);
});
