// The console tells the truth, in Chromium, against a real cluster. pages.test.mjs shows it under a load.
import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { dir, hence, launchBrowser, removeCluster, startCluster } from "./cluster.mjs";

const APP = `import { counter, mutation, query, route, set } from "hence";
const unread = set("unread"), clicks = counter("clicks");
export const fill = mutation({ barrier: true }, (ctx) => {
  for (let i = 0; i < 130; i++) unread.add(ctx, "ada", "post-" + i), unread.add(ctx, "user-" + i, "post");
});
export const click = mutation((ctx) => void clicks.add(ctx, "all", 1));
export const count = query((ctx) => clicks.get(ctx, "all"));
export const mine = query({ access: "user" }, (ctx) => ctx.user.id);
export const hidden = query({ access: "internal" }, () => 1);
export const home = route.get("/", () => ({ body: "home" }));`;

let browser;

before(async () => {
  startCluster(29000);
  const folder = join(dir, "inbox");
  mkdirSync(folder);
  writeFileSync(join(folder, "index.ts"), APP);
  hence("deploy", folder);
  hence("call", "inbox", "fill");
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  removeCluster();
});

async function open(t) {
  const page = await browser.newPage();
  t.after(() => page.close());
  page.setDefaultTimeout(120_000);
  await page.goto(hence("console"));
  await page.locator("main").waitFor();
  return page;
}

test("a reload keeps the operator in", async (t) => {
  const page = await open(t);
  await page.reload();
  await page.getByText("Serving at").waitFor();
});

test("it says when it has left out ids or members", async (t) => {
  const page = await open(t);
  await page.selectOption("#state select", "unread");
  for (const [id, part, isCut] of [["", "user-1", true], ["ada", "post-1", true], ["user-7", '"post"', false]]) {
    await page.fill("#state input", id);
    await page.press("#state input", "Enter");
    await page.locator("#state output", { hasText: part }).waitFor();
    assert.equal((await page.textContent("#state output")).includes("There are more"), isCut, id);
  }
});

test("it offers only the functions that it can call, and asks for a user where one is needed", async (t) => {
  const page = await open(t);
  assert.deepEqual(await page.locator("#call option").allTextContents(), ["click", "count", "fill", "mine"]);
  for (const [name, needsUser] of [["mine", true], ["count", false]]) {
    await page.selectOption("#call select", name);
    assert.equal(await page.locator("#call :invalid").count(), Number(needsUser));
  }
});

test("a double click calls once, and an earlier result does not stand for a call that is waiting", async (t) => {
  const page = await open(t);
  await page.selectOption("#call select", "count");
  await page.click("#call button");
  await page.locator("#call output", { hasText: "0" }).waitFor();

  const held = [];
  await page.route("**/api/call", (route) => void held.push(route));
  await page.selectOption("#call select", "click");
  await Promise.all([page.waitForRequest("**/api/call"), page.dblclick("#call button")]);
  assert.equal(await page.textContent("#call output"), "Waiting…");
  while (held.length === 0) await page.waitForTimeout(10);
  await Promise.all(held.map((route) => route.continue()));
  await page.locator("#call output", { hasText: "null" }).waitFor();
  assert.equal(hence("call", "inbox", "count"), "1");
});

test("a dead gateway is not said to serve, and nothing is shown as up once the page's own node has died", async (t) => {
  const page = await open(t);
  const { nodes, gateways } = JSON.parse(hence("status", "--json"));
  const serving = nodes.filter((node) => node.roles.includes("gateway"));
  const urlOf = (node) => gateways.find((url) => node.addresses.some((address) => url.endsWith(address)));
  const victim = serving.at(-1);
  await page.locator("#verdict", { hasText: urlOf(victim) }).waitFor();
  process.kill(victim.pid, "SIGKILL");
  await page.locator("#verdict", { hasText: "Serving at", hasNotText: urlOf(victim) }).waitFor();
  assert.doesNotMatch(hence("status"), new RegExp(`Serving at.*${urlOf(victim)}`));

  for (const node of nodes) if (node !== victim && !node.app) process.kill(node.pid, "SIGKILL");
  await page.getByText("run `hence console` again").waitFor();
  assert.ok(await page.isHidden("#zones"));
});
