#!/usr/bin/env node
// monitoring.md: `hence top` "lists each function's calls, errors, CPU time".
//
// What happens: 20 orders each send one receipt, whose answer goes to a guarded mutation. The receiver gets 20 requests, and the mutation
// is applied 20 times. `hence top` says 40 calls of `ctx.send` and 40 of the mutation, so it looks as if every customer was mailed twice.
// The CPU time for each call is halved too.
//
// What is right: 20 of each. A job with no guard is counted once (CONTROL=1).
//
// Cause: crates/gateway/src/gateway.rs gives every step of a job to `functions.record`. A send has two steps, and so has a guarded job.
import http from "node:http";
import { CONTROL, deploy, end, log, must, range, sleep, up } from "./lib/local.mjs";

let mails = 0;
http.createServer((_, response) => (mails++, response.end())).listen(9100, "127.0.0.1");
up(["--serving", "1", "--storage", "3", "--cache-mb", "128", "--memo-mb", "8", "--store-memory-mb", "128"]);
const app = deploy("shop", `import { counter, mutation, query } from "hence";
const done = counter("done");
export const mailed = mutation({ access: "internal"${CONTROL ? "" : `, guard: "order"`} }, (ctx) => done.add(ctx, "all", 1));
export const buy = mutation((ctx, { order }) => ${CONTROL ? "ctx.schedule(" : `ctx.send({ url: "http://127.0.0.1:9100/", headers: { "Idempotency-Key": "receipt-" + order } }, `}mailed, { order }));
export const count = query((ctx) => done.get(ctx, "all"));`);
must(["allow", "shop", "http://127.0.0.1:9100"]);
for (const order of range(20)) {
  await app.ok("buy", { order });
  await sleep(50);
}
for (let tries = 0; (await app.ok("count")) < 20; await sleep(200)) if (++tries > 100) end(2, "could not set up: the jobs have not run");
await sleep(1500);
log(must(["top", "shop"]));
const calls = Object.fromEntries(JSON.parse(must(["top", "shop", "--json"])).functions.map((it) => [it.function, it.calls]));
const isRight = calls.mailed == 20 && (calls["ctx.send"] ?? 0) == mails;
end(isRight ? 0 : 1, `${mails} requests were sent and 20 jobs applied, and top counts ${calls["ctx.send"] ?? 0} and ${calls.mailed}`);
