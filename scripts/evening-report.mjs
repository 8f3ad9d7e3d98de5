// @ts-check
// The fleet's side of a run of scripts/evening, ten seconds to a row. Usage: evening-report.mjs SECONDS FOLDER...
import { existsSync, readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";

const [seconds, ...folders] = process.argv.slice(2);
const WINDOW = 10;

/** @param {string} name */
function lines(name) {
  const files = folders.map((folder) => `${folder}/${name}`).filter((file) => existsSync(file));
  const texts = files.map((file) => String(name.endsWith(".gz") ? gunzipSync(readFileSync(file)) : readFileSync(file)));
  return texts.flatMap((text) => text.split("\n")).filter(Boolean);
}

const words = (/** @type {string} */ name) => lines(name).map((line) => line.split(/ +/));
const events = words("events");
const at = Number(events.find(([, what]) => what === "play")?.[2]);
const started = new Map(events.filter(([, what]) => what === "start").map(([time, , name]) => [name, Number(time)]));
const changes = words("changes").map(([what, date, detail]) => ({ what, time: Date.parse(date) / 1000, detail }));
const joined = new Map(changes.filter((it) => it.what === "joined").map((it) => [it.detail, it.time]));
const leases = words("leases").filter(([, count]) => count).map(([time, count]) => ({ time: Number(time), count: Number(count) }));
/** @type {{ second: number, busiest: Record<string, number> }[]} */
const threads = lines("threads.gz").map((line) => JSON.parse(line));
const rank = (/** @type {number[]} */ values, /** @type {number} */ share) => values.toSorted((a, b) => a - b)[Math.floor(share * (values.length - 1))];

const rows = [];
for (let from = 0; from < Number(seconds); from += WINDOW) {
  const within = (/** @type {number} */ time) => at + from <= time && time < at + from + WINDOW;
  const joins = [...joined].filter(([, time]) => within(time)).map(([name, time]) => time - (started.get(name) ?? NaN));
  const busy = (/** @type {string} */ role) => {
    const shares = threads.filter((it) => within(it.second) && role in it.busiest).map((it) => Math.round(it.busiest[role] / 1e4));
    return shares.length === 0 ? "" : `${rank(shares, 0.5)}; ${rank(shares, 1)}`;
  };
  const count = (/** @type {string} */ what) =>
    changes.filter((it) => it.what === what && within(it.time)).reduce((sum, it) => sum + Number(it.detail), 0);
  rows.push({
    second: from,
    "fewest leases": rank(leases.filter((it) => within(it.time)).map((it) => it.count), 0),
    joins: joins.length,
    "slowest join, s": rank(joins, 1)?.toFixed(1) ?? "",
    lapses: count("lapses"),
    "shards moved": count("moves"),
    "shards emptied": count("emptied"),
    ...Object.fromEntries(["controller", "relay", "store", "ledger"].map((role) => [role, busy(role)])),
  });
}
console.log("A role's figures are its thread's share of a core in a second, in percent: the median; the most.");
console.table(rows);
console.log(`${started.size} serving nodes were started, and ${joined.size} got a lease.`);
