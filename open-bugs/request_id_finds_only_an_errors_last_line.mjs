#!/usr/bin/env node
// finding-a-fault.md: "Every line that the request and its callees logged ends with that id."
//
// What happens: a webhook throws an error whose message has several lines, as every ZodError and Stripe's errors do. `hence logs --with ID`
// then shows only "| ] (at index.ts:3)": neither the function nor the error. Likewise it shows only the last line of a `console.log`
// that has several, and nothing at all of one that is over 4 KiB, such as a webhook's body.
//
// What is right: the id finds all that the request logged. It does if each message is one short line (CONTROL=1).
//
// Cause: `RequestId::mark` appends the id to the whole message, and crates/hence/src/node/executor.rs then splits that at each line ending.
// `--with` judges each piece alone. A long message is cut there at `PIPE_BUF`, with no sign, and so loses its id.
import { CONTROL, deploy, end, log, must, post, sleep, up } from "./lib/local.mjs";

up(["--serving", "1", "--storage", "3", "--cache-mb", "128", "--memo-mb", "8", "--store-memory-mb", "128"]);
deploy("shop", `import { route } from "hence";
const issues = [{ path: ["amount"], message: "expected number" }];
export const thrown = route.post("/thrown", () => { throw new Error(JSON.stringify(issues, null, ${CONTROL ? 0 : 2})); });
export const printed = route.post("/printed", () => { console.log(JSON.stringify(issues, null, ${CONTROL ? 0 : 2})); throw new Error("refused"); });
export const long = route.post("/long", () => { console.log("expected number", "x".repeat(${CONTROL ? 100 : 5000})); throw new Error("refused"); });`);
const url = must(["routes", "shop", "--url"]), missed = [];
for (const path of ["/thrown", "/printed", "/long"]) {
  const id = (await post(url + path, "{}")).headers["hence-request-id"];
  if (!id) end(2, `could not set up: ${path} gave no request id`);
  await sleep(1000);
  const found = must(["logs", "shop", "--with", id]);
  log(path, found.slice(0, 400));
  if (!found.includes("expected number")) missed.push(`${path} (it shows "${found.split("\n")[0].slice(26, 70)}")`);
}
end(missed.length ? 1 : 0, missed.length ? `the request's id does not find the message of ${missed.join(", ")}` : "each request's id finds its whole message");
