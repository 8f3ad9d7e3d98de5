// The console and Murmurline's page, in Chromium, against a real cluster.
//
// HENCE names the program (default: the debug build). SCREENSHOTS names a folder for pictures.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const fromRoot = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const program = process.env.HENCE ?? fromRoot("target/debug/hence");
const dir = mkdtempSync(join(tmpdir(), "hence-pages-"));
const run = (command, words) => execFileSync(command, words, { encoding: "utf8", stdio: "pipe" }).trim();
const hence = (...words) => run(program, [...words, "--dir", dir]);
let browser, server, address;

before(async () => {
  for (let port = 21000; ; port += 200) {
    try {
      hence("up", "--detach", "--port", port);
      break;
    } catch (error) {
      if (!error.message.includes("in use")) throw error;
    }
  }
  hence("deploy", fromRoot("examples/murmurline"));
  hence("scale", "murmurline", "--min", 3, "--max", 3);
  const executablePath = process.env.CHROMIUM ?? run("sh", ["-c", "command -v chromium"]);
  browser = await chromium.launch({ executablePath });
});

after(async () => {
  server?.kill();
  await browser?.close();
  hence("down");
  rmSync(dir, { recursive: true });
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

test("two users sign up, post, reply, react and hide while executors are killed", async () => {
  server = spawn("node", [fromRoot("examples/murmurline/web/serve.mjs"), program, "--dir", dir]);
  address = String(await once(server.stdout, "data"));
  await visit(address, "murmurline", async (page) => {
    const item = (user, text) => page.locator(`#${user} li`, { has: page.locator("span", { hasText: text }) });
    const say = async (user, text) => {
      await page.fill(`#${user} input`, text);
      await page.press(`#${user} input`, "Enter");
    };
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

    await say("ada", "The engine weaves <b>algebra</b>");
    await item("grace", "<b>algebra</b>").locator(".reply").click();
    await say("grace", "Found a moth in mine");
    await item("ada", "moth").getByText("ada: The engine weaves").waitFor();
    await item("ada", "moth").locator(".react").click();
    await item("grace", "moth").getByText("♥ 1").waitFor();

    await item("ada", "algebra").locator(".hide").click();
    await item("grace", "algebra").waitFor({ state: "detached" });
    await item("grace", "moth").getByText("a hidden post").waitFor();
    assert.match(await page.textContent("#tally"), / 0 calls failed · 0 effects/);
    const subject = (bearer) => JSON.parse(Buffer.from(bearer.split(".")[1], "base64url")).sub;
    assert.deepEqual([...bearers].filter(Boolean).map(subject).sort(), ["@ada", "@grace"]);
  });
});

// Of two timelines in flight, the later may have the older snapshot, and show a hidden post again.
test("the page asks for one timeline at a time", () =>
  visit(address, "one-timeline", async (page) => {
    const body = `export class Client {
      constructor({ token }) { this.token = token; }
      async call(name, args) {
        if (name === "signIn") return { user: args.name, token: args.name };
        if (name !== "myTimeline" || this.token !== "grace") return null;
        if (window.held) return new Promise((answer) => held.push(answer));
        return { items: [{ id: "1", author: "ada", text: "secret", reactions: 0, replies: 0, parent: null }] };
      }
    }`;
    await page.route("**/sdk/index.js", (route) => route.fulfill({ contentType: "text/javascript", body }));
    await page.reload();
    for (const pane of ["ada", "grace"]) await submit(page, pane, "Sign in");
    await page.getByText("secret").waitFor();
    await page.evaluate("window.held = []");
    await page.waitForFunction(() => held.length > 0);
    await page.click("#grace .react");
    assert.equal(await page.evaluate("held.length"), 1);

    await page.evaluate("held[0]({ items: [] })");
    await page.getByText("secret").waitFor({ state: "detached" });
    await page.waitForFunction(() => held.length > 1);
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
