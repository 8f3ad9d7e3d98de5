#!/usr/bin/env node
// monitoring.md: the console shows each app's data. This needs `chromium`.
//
// What happens: a user has 130 unread messages, in a set. The console's "State" shows a whole JSON array of 100, and no word that there
// are more. So it does for a map's fields, a feed's entries and a family's ids. `hence state` says "There are more than these 100".
//
// What is right: it shows all 130, or says that it has left some out. A set of 30 is shown whole (CONTROL=1).
//
// Cause: `/api/state` in crates/hence/src/watch/console.rs returns `Shown::json` and drops `has_more`.
import { CONTROL, ROOT, background, deploy, end, must, sleep, up } from "./lib/local.mjs";

const count = CONTROL ? 30 : 130;
up(["--serving", "1", "--storage", "3", "--cache-mb", "128", "--memo-mb", "8", "--store-memory-mb", "128"]);
const app = deploy("shop", `import { mutation, set } from "hence";
const unread = set("unread");
export const fill = mutation({ barrier: true }, (ctx) => { for (let i = 0; i < ${count}; i++) unread.add(ctx, "ada", "id-" + i); });`);
await app.ok("fill");

const flags = ["--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-pipe", `--user-data-dir=${ROOT}/browser`];
const { stdio: [, , , toBrowser, fromBrowser] } = background("chromium", flags, { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
const waiting = [];
let unread = "";
fromBrowser.on("data", (data) => {
  const messages = (unread + data).split("\0");
  unread = messages.pop();
  for (const { id, result } of messages.map((it) => JSON.parse(it))) waiting[id]?.(result);
});
const ask = (method, params, sessionId) => new Promise((answered) => toBrowser.write(`${JSON.stringify({ id: waiting.push(answered) - 1, method, params, sessionId })}\0`));
setTimeout(() => end(2, "could not set up: the page showed nothing in 60 s"), 60_000);
const { targetId } = await ask("Target.createTarget", { url: must(["console"]).match(/http\S+/)[0] });
const { sessionId } = await ask("Target.attachToTarget", { targetId, flatten: true });
const run = async (expression) => (await ask("Runtime.evaluate", { expression }, sessionId))?.result?.value;

const FORM = `document.querySelector("#state")`;
while (!(await run(`${FORM}?.textContent.includes("unread")`))) await sleep(200);
await run(`{ const { family, id } = ${FORM}.elements; family.value = "unread"; id.value = "ada"; ${FORM}.requestSubmit(); }`);
let text = "";
while (!text.includes("id-")) {
  await sleep(200);
  text = (await run(`${FORM}.innerText`)) ?? "";
}
const shown = text.match(/id-\d+/g).length, isTold = /more|first|only|left out|…/i.test(text);
await ask("Browser.close");
end(shown == count || isTold ? 0 : 1, `the console shows ${shown} of ${count} members, and ${isTold ? "says" : "does not say"} that there are more`);
