#!/usr/bin/env node
// importing.md: "A store uses up to two fifths of its memory for an import", and families.md: feeds "may be very large".
// One feed of 400 MB is imported into stores that have --store-memory-mb 128. If it is a plain feed, each grows by about 130 MB. If it is
// ordered, each of its three replicas grows by about 500 MB, at the same moment. That is in proportion to the feed, with no bound but
// twice its `keep`, so a feed that is larger than a store's machine cannot be imported or moved.
// Right: the memory does not depend on the feed's size.
// Cause: `Preparer::ranked_feed` in store/src/import/prepare.rs reads every entry into one vector to sort it, and ignores `max_buffer_bytes`.
// CONTROL=1: the feed is not ordered.
import crypto from "node:crypto";
import fs from "node:fs";
import { CONTROL, Cluster, at, end, say } from "./lib/clusters.mjs";

const LINES = 400, line = () => JSON.stringify({ family: "events", id: "all", value: Array.from({ length: 1000 }, () => crypto.randomBytes(750).toString("base64")) });
for (let i = 0; i < LINES; i++) fs.appendFileSync(at("lines"), `${line()}\n`);

const cluster = new Cluster("cluster", 28000);
await cluster.up("--serving", 1, "--storage", 3, "--store-memory-mb", 128);
await cluster.deploy("log", `import { feed, query } from "hence";
const events = feed<string>("events", { ordered: ${!CONTROL} });
export const size = query((ctx) => events.size(ctx, "all"));`);
const stores = (await cluster.status()).nodes.filter((it) => it.roles.includes("store"));
const peaks = () => stores.map(({ pid }) => fs.readFileSync(`/proc/${pid}/status`, "utf8").match(/VmHWM:\s+(\d+)/)[1] >> 10), before = peaks();
say(await cluster.must(["import", "log", at("lines")]));
const growth = peaks().map((it, at) => it - before[at]), size = await (await cluster.client("log")).ok("size");
if (size !== 1000 * LINES) end(1, `the feed has ${size} entries`);
end(Math.min(...growth) < 300 ? 0 : 1, `to import a feed of ${LINES} MB, stores with 128 MB of memory grew by ${growth.join(", ")} MB`);
