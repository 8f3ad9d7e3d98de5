#!/usr/bin/env node
// finding-a-fault.md: `--with "say: error"` "shows one function's errors". `hence logs --help` gives "post: error" too.
//
// What happens: the function `say` throws, and that command prints nothing and exits 0, as if the function had never failed.
//
// What is right: the filters that the page and the help give find the error. CONTROL=1 asks for "error say", which does.
//
// Cause: a line is "error say: no such room", with its level first. The page shows lines of the form "say: error: no such room", which
// nothing prints, and no test runs its example.
import fs from "node:fs";
import { CONTROL, deploy, end, log, must, sleep, up } from "./lib/local.mjs";

up(["--serving", "1", "--storage", "3", "--cache-mb", "128", "--memo-mb", "8", "--store-memory-mb", "128"]);
const app = deploy("chat", `import { mutation } from "hence";
export const say = mutation(() => { throw new Error("no such room"); });
export const post = mutation(() => { throw new Error("no such room"); });`);
for (const name of ["say", "post"]) await app.call(name);
await sleep(1000);
const all = must(["logs", "chat"]);
log(all);
if (all.match(/no such room/g)?.length != 2) end(2, "could not set up: the errors are not in the log");

const quotedFilters = (text) => Array.from(text.replace(/\s+/g, " ").matchAll(/"([^"]{0,12}\b(?:say|post)\b[^"]{0,12})"/g), (it) => it[1]).filter((it) => it.includes("error"));
const filters = CONTROL ? ["error say"] : [fs.readFileSync("docs/guide/finding-a-fault.md", "utf8"), must(["logs", "--help"])].flatMap(quotedFilters);
const blind = filters.filter((it) => !must(["logs", "chat", "--with", it]).includes("no such room"));
end(blind.length ? 1 : 0, blind.length ? `--with ${blind.map((it) => `"${it}"`).join(" and ")} found nothing, though the log has: ${all.split("\n")[0]}` : `${JSON.stringify(filters)} found the errors`);
