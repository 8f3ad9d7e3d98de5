#!/usr/bin/env node
// A removed index keeps its entries until you run the commands that are printed. deleting.md: `hence state APP` names dropped families.
//
// What happens: a rollback drops an index, and prints no command. `hence state shop` then says to run
// `hence delete shop --family $index/byWord/entries`. A shell takes `$index` for a variable, so the command gets "/byWord/entries" and fails.
//
// What is right: the name is quoted, as a deploy prints it. The name of a plain family needs no quotes (CONTROL=1).
//
// Cause: `State::run` in crates/hence/src/commands/state.rs does not use `shell_word`.
import { execFileSync } from "node:child_process";
import { CONTROL, deploy, end, log, must, up } from "./lib/local.mjs";

const code = (more) => `import { index, query, register } from "hence";
const listings = register("listings"); ${more}
export const get = query((ctx) => listings.get(ctx, "a"));`;
up(["--serving", "1", "--storage", "3", "--cache-mb", "128", "--memo-mb", "8", "--store-memory-mb", "128"]);
deploy("shop", code(""));
deploy("shop", code(CONTROL ? `register("words");` : `index("byWord", listings, (it) => [{ in: it.word }]);`));
log(must(["rollback", "shop"]));
const printed = must(["state", "shop"]).match(/`(hence delete [^`]*)`/)?.[1];
if (!printed) end(2, "could not set up: no dropped family is named");
const family = execFileSync("sh", ["-c", `hence() { printf %s "$4"; }; ${printed}`], { encoding: "utf8" });
const isRight = CONTROL ? family == "words" : family.startsWith("$index/byWord/");
end(isRight ? 0 : 1, `in a shell, \`${printed}\` names the family "${family}"`);
