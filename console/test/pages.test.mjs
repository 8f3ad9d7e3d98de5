// The console and Murmurline's page, in Chromium, against a real cluster.
//
// HENCE names the program (default: the debug build). SCREENSHOTS names a folder for pictures.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { dir, fromRoot, hence, launchBrowser, program, removeCluster, startCluster } from "./cluster.mjs";

let browser, server, address;

before(async () => {
  startCluster();
  hence("deploy", fromRoot("examples/murmurline"));
  hence("scale", "murmurline", "--min", 3, "--max", 3);
  browser = await launchBrowser();
});

after(async () => {
  server?.kill();
  await browser?.close();
  removeCluster();
});

async function photograph(page, name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

async function visit(address, name, steps) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(address);
  try {
    await steps(page);
  } finally {
    await photograph(page, name);
  }
  assert.deepEqual(errors, []);
}

async function submit(page, pane, button, password = `${pane}'s password`) {
  await page.fill(`#${pane} [name=password]`, password);
  await page.locator(`#${pane}`).getByRole("button", { name: button }).click();
}

const item = (page, user, text) => page.locator(`#${user} li`, { has: page.locator("span", { hasText: text }) });

async function say(page, user, text) {
  await page.fill(`#${user} input`, text);
  await page.press(`#${user} input`, "Enter");
}

test("two users sign up, post, reply, react and hide while executors are killed", async () => {
  server = spawn("node", [fromRoot("examples/murmurline/web/serve.mjs"), program, "--dir", dir]);
  address = String(await once(server.stdout, "data"));
  await visit(address, "murmurline", async (page) => {
    const bearers = new Set();
    page.on("request", (request) => bearers.add(request.headers().authorization));
    assert.deepEqual(Object.keys(await (await fetch(`${address.trim()}settings`)).json()), ["app", "gateways"]);
    await submit(page, "ada", "Sign in");
    await page.locator("#ada").getByText("The name or the password is wrong").waitFor();
    await submit(page, "grace", "Create account", "short");
    await page.locator("#grace").getByText("A password has 8").waitFor();
    await photograph(page, "sign-in");
    for (const pane of ["ada", "grace"]) {
      await submit(page, pane, "Create account");
      await page.getByRole("heading", { name: `@${pane}` }).waitFor();
    }
    await page.check("#chaos input");
    // By then the two follow each other.
    await page.getByText(/ [2-9] executors killed/).waitFor();

    await say(page, "ada", "The engine weaves <b>algebra</b>");
    await item(page, "grace", "<b>algebra</b>").locator(".reply").click();
    await say(page, "grace", "Found a moth in mine");
    await item(page, "ada", "moth").getByText("ada: The engine weaves").waitFor();
    await page.locator("#ada aside").getByText("@grace replied: Found a moth").waitFor();
    await photograph(page, "notified");
    await page.click("#ada aside button");
    await page.locator("#ada aside").waitFor({ state: "hidden" });
    await item(page, "ada", "moth").locator(".react").click();
    await item(page, "grace", "moth").getByText("♥ 1").waitFor();

    await item(page, "ada", "algebra").locator(".hide").click();
    await item(page, "grace", "algebra").waitFor({ state: "detached" });
    await item(page, "grace", "moth").getByText("a hidden post").waitFor();
    assert.match(await page.textContent("#tally"), / 0 calls failed · 0 effects/);
    const subject = (bearer) => JSON.parse(Buffer.from(bearer.split(".")[1], "base64url")).sub;
    assert.deepEqual([...bearers].filter(Boolean).map(subject).sort(), ["@ada", "@grace"]);
  });
});

const signInBoth = async (page) => {
  for (const pane of ["ada", "grace"]) await submit(page, pane, "Sign in");
  await page.locator("#ada .hide", { hasText: "@grace" }).first().waitFor();
};
const postAs = (user, texts) => hence("call", "murmurline", "postMany", JSON.stringify({ user, texts }));

// Of two timelines in flight, the later to arrive may have the older snapshot.
test("a timeline that arrives late does not show a hidden post again", () =>
  visit(address, "late-timeline", async (page) => {
    await page.evaluate(() => {
      const send = fetch;
      window.fetch = async (url, request) => {
        const answer = await send(url, request);
        const isLate = window.late?.length === 0 && request.headers.get("Hence-Affinity").includes("grace");
        const body = await answer.text();
        if (isLate && body.includes("afterthought")) await new Promise((arrive) => late.push(arrive));
        return new Response(body || null, answer);
      };
    });
    await signInBoth(page);
    await say(page, "ada", "secret");
    await item(page, "grace", "secret").waitFor();
    await page.evaluate("window.late = []");
    await say(page, "ada", "afterthought");
    await page.waitForFunction(() => late.length > 0);

    await Promise.all([page.waitForResponse("**/myHide"), item(page, "ada", "secret").locator(".hide").click()]);
    await item(page, "grace", "moth").locator(".react").click();
    await item(page, "grace", "secret").waitFor({ state: "detached" });
    await page.evaluate(() => {
      const list = document.querySelector("#grace ol");
      new MutationObserver(() => (window.cameBack ||= list.textContent.includes("secret"))).observe(list, { childList: true });
      late[0]();
    });
    await say(page, "ada", "last word");
    await item(page, "grace", "last word").waitFor();
    assert.equal(await page.evaluate("window.cameBack"), false);
  }));

test("a post that fails keeps its text, and the page says why", () =>
  visit(address, "failed-post", async (page) => {
    await signInBoth(page);
    const text = "x".repeat(70_000);
    await say(page, "ada", text);
    await page.locator("#ada .error").getByText("A text must be at most").waitFor();
    assert.equal(await page.inputValue("#ada input"), text);
  }));

test("a live update between a press and its release does not swallow the click", () =>
  visit(address, "press", async (page) => {
    await signInBoth(page);
    await item(page, "grace", "last word").locator(".react").hover();
    await page.mouse.down();
    const updated = page.waitForResponse(async (answer) => {
      const isHers = (await answer.request().headerValue("Hence-Affinity"))?.includes("grace");
      return isHers && (await answer.text().catch(() => "")).includes("meanwhile");
    });
    postAs("@ada", ["meanwhile"]);
    await updated;
    await item(page, "ada", "meanwhile").waitFor();
    await page.mouse.up();
    await item(page, "grace", "last word").getByText("♥ 1").waitFor();
    await item(page, "grace", "meanwhile").waitFor();
  }));

test("the page goes on when a user's gateway can no longer be reached", () =>
  visit(address, "lost-gateway", async (page) => {
    const watching = page.waitForRequest((request) => request.headers()["hence-affinity"]?.includes("grace"));
    await signInBoth(page);
    await page.route(`${new URL((await watching).url()).origin}/**`, (route) => route.abort());
    // A request that was already held there may still bring the first.
    for (const text of ["one way", "or another"]) {
      postAs("@ada", [text]);
      await item(page, "grace", text).waitFor();
    }
  }));

test("the page loads older posts and keeps them live, and a deleted account's posts show as hidden", () =>
  visit(address, "deleted", async (page) => {
    await signInBoth(page);
    postAs("@ada", Array.from({ length: 22 }, (_, number) => `Note ${number}.`));
    await item(page, "grace", "Note 21.").waitFor();
    assert.equal(await page.locator("#grace li").count(), 20);
    await page.click("#grace .older");
    await item(page, "grace", "moth").waitFor();
    assert.ok(await page.isHidden("#grace .older"));
    const shown = await page.locator("#grace li span").allTextContents();
    postAs("@ada", ["One more"]);
    await item(page, "grace", "One more").waitFor();
    assert.deepEqual(await page.locator("#grace li span").allTextContents(), ["One more", ...shown]);

    await item(page, "grace", "One more").locator(".reply").click();
    await say(page, "grace", "Please stay");
    await item(page, "grace", "Please stay").getByText("ada: One more").waitFor();
    await photograph(page, "older");
    page.once("dialog", (dialog) => dialog.accept());
    await page.click("#ada .delete");
    await item(page, "grace", "Please stay").getByText("a hidden post").waitFor();
    assert.doesNotMatch(await page.textContent("#grace ol"), /Note|One more/);
    await submit(page, "ada", "Sign in");
    await page.locator("#ada").getByText("The name or the password is wrong").waitFor();
    await submit(page, "ada", "Create account");
    await page.locator("#ada").getByText("That name is taken").waitFor();
    assert.match(await page.textContent("#tally"), / 0 calls failed · 0 effects/);
  }));

test("the console shows nothing without the operator's key", () =>
  visit(hence("console").replace(/#.*/, `#${hence("key", "murmurline")}`), "locked", async (page) => {
    await page.getByText("needs the operator's key").waitFor();
    assert.ok(await page.isHidden("main"));
  }));

test("the console shows nodes, plots and state, and calls a function", () =>
  visit(hence("console"), "console", async (page) => {
    await page.getByText(/held by ledger \d+, on storage-\d/).waitFor();
    assert.deepEqual(await page.locator("#zones h3").allTextContents(), ["Zone a", "Zone b", "Zone c"]);

    await page.selectOption("#call select", "post");
    await page.fill("#call input", `{"user": "edsger", "text": "From the console"}`);
    await page.click("#call button");
    await page.locator("#call output", { hasText: `"id"` }).waitFor();
    const { id } = JSON.parse(await page.textContent("#call output"));

    const load = spawn(program, ["bench", "--users", 100, "--rate", 200, "--seconds", 5, "--dir", dir], { stdio: "ignore" });
    const loaded = once(load, "exit");
    await page.locator("#plots .card", { hasText: "Cache hits" }).getByText(/^[\d.]+%$/).waitFor();
    await page.locator("#functions tr", { hasText: "timeline" }).getByText(/^< \d+ ms$/).first().waitFor();
    await page.fill("#call input", "{}");
    await page.click("#call button");
    await page.locator("#log output", { hasText: "post" }).waitFor();
    await page.selectOption("#call select", "myTimeline");
    await page.fill("#call [name=user]", "edsger");
    await page.click("#call button");
    await page.locator("#call output", { hasText: "From the console" }).waitFor();
    if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, "busy.png"), fullPage: true });
    await loaded;

    await page.selectOption("#state select", "posts");
    await page.click("#state .row button");
    await page.locator("#state output button").first().waitFor();
    await page.fill("#state input", id);
    await page.click("#state .row button");
    await page.locator("#state output", { hasText: "From the console" }).waitFor();

    process.kill(JSON.parse(hence("status", "--json")).nodes.find((node) => node.id === "storage-6").pid, "SIGKILL");
    await page.locator(".node.down", { hasText: "storage-6" }).waitFor();
    assert.equal(await page.locator(".node.down").count(), 1);
  }));
