#!/usr/bin/env node
// The promise: overwrites alone fill no disk. Needs 3 cores, and about a minute.
//
// What happens: an app overwrites 100 keys of 9 KB, 1,500 times a second. The stores have 128 MB of disk each, and their files never pass 10 MB.
// There is no fault. Yet they say that they are 80% full, and about half of every app's writes get `507 storage_full`, for up to 20 s at a time.
// It takes only that a store's room below 75% is less than 20 s of writes, and less than a part of its memory. So a large store meets it as it fills.
// What is right: no write gets 507. A store whose records would make it full folds them at once, or the flood gets 429.
// Cause: store/src/replica/mod.rs `Replica::used_bytes` counts every unfolded record at its weight in memory, overwritten or not, and
// replica/schedule.rs `Unfolded::is_urgent` goes by memory alone. So a store that those records make full waits for its next turn to fold.
// CONTROL=1 leaves out the limit on the disk.
import { CONTROL, call, deploy, each, end, log, nodes, outcome, sleep, tally, up } from "./lib/local.mjs";

const setting = (name, value) => Number(process.env[name] ?? value);
const DISK_MB = CONTROL ? 0 : setting("DISK_MB", 128), RATE = setting("RATE", 1500), SECONDS = 60;
up(["--storage", "3", "--store-memory-mb", String(setting("STORE_MB", 4096)), "--store-disk-mb", String(DISK_MB)]);
const app = deploy("app", `import { mutation, register } from "hence";
  const drafts = register("drafts");
  export const save = mutation((ctx, { id }) => drafts.put(ctx, id, ctx.uuid().repeat(250)));`);
const other = deploy("other", `import { mutation, counter } from "hence";
  const visits = counter("visits");
  export const visit = mutation((ctx) => visits.add(ctx, "a", 1));`);

const writes = {}, others = {};
let mostOnDisk = 0;
(async () => { for (;; await sleep(100)) tally(others, outcome(await call(other, "visit"))); })();
setInterval(async () => {
  const most = async (name) => Math.max(...(await nodes()).map((node) => node.gauges?.[name] ?? 0));
  mostOnDisk = Math.max(mostOnDisk, await most("store.disk_bytes"));
  log(JSON.stringify({ writes, others }), `files ${Math.round((await most("store.disk_bytes")) / 2 ** 20)} MB, said to be ${Math.round(100 * (await most("store.disk_used_ratio")))}% full`);
}, 2000);
const began = Date.now();
await each(RATE * SECONDS, 64, async (i) => {
  if (Date.now() > began + SECONDS * 1000) return;
  await sleep(began + (i * 1000) / RATE - Date.now());
  tally(writes, outcome(await call(app, "save", { id: `d${i % 100}` }, i)));
});
end(writes["507 storage_full"] || others["507 storage_full"] ? 1 : 0,
  `Overwrites of 100 keys (0.9 MB): ${JSON.stringify(writes)}; another app's writes: ${JSON.stringify(others)}. A store's files reached ${Math.round(mostOnDisk / 2 ** 20)} MB of ${DISK_MB || "no limit"}.`);
