// The hooks and `hence new --react`, from the installed npm package, in Chromium, on a real cluster.
import assert from "node:assert/strict";
import { appendFileSync, cpSync, mkdirSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { build, preview } from "vite";
import { install, project, run, scratch } from "../../sdk/npm/test/project.mjs";
import { fromRoot, hence, launchBrowser, removeCluster, startCluster } from "./cluster.mjs";

let browser;
const servers = {};

async function succeed(...command) {
  const { status, stdout, stderr } = await run(...command);
  assert.equal(status, 0, stdout + stderr);
}

before(async () => {
  install();
  mkdirSync(join(project, "node_modules/@types"));
  for (const name of ["react", "react-dom", "vite", "@types/react", "@types/react-dom"]) {
    symlinkSync(fromRoot(`console/test/node_modules/${name}`), join(project, "node_modules", name));
  }
  for (const app of ["chat", "probe"]) await succeed("node_modules/.bin/hence", ["new", app, "--react"]);
  cpSync(fromRoot("console/test/probe.tsx"), join(project, "probe/web/main.tsx"));
  appendFileSync(join(project, "probe/index.ts"), `
    export const add = mutation({ access: "anyone" }, async (ctx, { id, refuse }: { id: string; refuse?: boolean }) => {
      if (refuse) throw new AppError("no");
      likes.add(ctx, id, 1);
      likes.add(ctx, id + " twin", 1);
      return likes.get(ctx, id);
    });
    export const count = query({ access: "anyone" }, (ctx, { id }: { id: string }) => likes.get(ctx, id));`);
  startCluster(27000);
  [process.env.VITE_GATEWAY] = JSON.parse(hence("status", "--json")).gateways;
  for (const app of ["chat", "probe"]) {
    hence("deploy", join(project, app));
    const options = { root: join(project, app, "web"), logLevel: "error", preview: { port: 0, host: "127.0.0.1" } };
    await build(options);
    servers[app] = await preview(options);
  }
  browser = await launchBrowser();
});

after(async () => {
  await Promise.all([browser, ...Object.values(servers)].map((it) => it?.close()));
  removeCluster();
  rmSync(scratch, { recursive: true });
});

async function open(t, app, search = "") {
  const [page, errors] = [await browser.newPage(), []];
  page.on("pageerror", (error) => errors.push(error));
  t.after(() => page.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(servers[app].resolvedUrls.local[0] + search);
  return page;
}

test("a new app and its page pass the type checker", async () => {
  for (const folder of ["chat", "chat/web", "probe/web"]) await succeed(fromRoot("sdk/node_modules/.bin/tsc"), ["-p", folder]);
});

test("the template's page is live, takes back what is refused, and pages with no gap", async (t) => {
  const [ada, bob] = [await open(t, "chat"), await open(t, "chat")];
  const say = (text) => ada.getByLabel("Message").fill(text).then(() => ada.keyboard.press("Enter"));
  const texts = async (page) => (await page.locator("li").allTextContents()).map((text) => text.split("♥")[0]);
  const newest = (from, count) => Array.from({ length: count }, (_, n) => `<b>${from - n}`);
  for (let n = 1; n <= 25; n++) await say(`<b>${n}`);
  await bob.getByText("<b>25").getByRole("button").click();
  await ada.getByText("♥ 1").waitFor();
  assert.deepEqual(await texts(bob), newest(25, 20));

  await say(" ");
  await ada.getByText("Write 1 to 280 characters.").waitFor();
  assert.deepEqual(await texts(ada), newest(25, 20));

  await bob.evaluate(() => {
    window.fewest = Infinity;
    const note = () => (window.fewest = Math.min(window.fewest, document.querySelectorAll("li").length));
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
  });
  await bob.getByText("Older").click();
  await say("<b>26");
  await bob.waitForFunction(() => document.querySelectorAll("li").length === 26);
  assert.deepEqual(await texts(bob), newest(26, 26));
  assert.deepEqual([await bob.getByText("Older").count(), (await bob.evaluate(() => window.fewest)) >= 20], [0, true]);
});

/** Only `count` is patched, so `twin` shows which writes the results hold. */
async function probe(t, id, slow) {
  const page = await open(t, "probe", `?id=${id}&slow=${slow}`);
  await page.getByText("0 0").waitFor();
  const counts = async () => (await page.evaluate(() => window.renders)).filter((count, at, all) => count !== all[at - 1]);
  return { page, counts };
}

for (const slow of ["nothing", "call", "watch"]) {
  test(`each of 20 clicks counts once in every render, when the slow answers are to: ${slow}`, async (t) => {
    const { page, counts } = await probe(t, slow, slow);
    for (let n = 1; n <= 20; n++) {
      await page.getByRole("button").click();
      if (n <= 10) await page.getByText(`${n} ${n}`).waitFor();
    }
    await page.getByText("20 20").waitFor();
    assert.deepEqual(await counts(), Array.from({ length: 21 }, (_, n) => n));
    assert.deepEqual(await page.evaluate(() => window.results), Array.from({ length: 20 }, (_, n) => n + 1));
  });
}

test("a patch stays while its answer is lost, and a refused one takes no other with it", async (t) => {
  const { page, counts } = await probe(t, "lost", "lost");
  const outcomes = await page.evaluate(() => Promise.allSettled([false, true, false].map((refuse) => window.add(refuse))));
  assert.deepEqual(outcomes.map(({ value }) => value), [1, undefined, 2]);
  await page.getByText("2 2").waitFor();
  assert.deepEqual(await counts(), [0, 3, 2]);
});
