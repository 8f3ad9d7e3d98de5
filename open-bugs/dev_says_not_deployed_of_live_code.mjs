#!/usr/bin/env node
// commands.md on `hence dev`, and indexes.md: "If the function throws for some record, the build stops and names that record."
//
// What happens: a save adds an index whose function throws for an old record. `hence dev` prints "Not deployed: the code is live: …", and
// the new code does serve. It then deploys that code again every second without saying so. A `hence rollback`, which exits 0, is undone
// a second later, though nothing was saved.
//
// What is right: it says that the code is deployed and the index is not built, and a rollback lasts until the next save.
// That is so if the function takes every record (CONTROL=1).
//
// Cause: `Dev::watch` in crates/hence/src/commands/develop.rs takes any error of `deploy` but a refusal for a cluster that could not take
// the code, and tries again.
import { CONTROL, DIR, HENCE, PORT, ROOT, background, end, hence, log, must, sleep, write } from "./lib/local.mjs";

const code = (version, more = "") => `import { index, mutation, query, register } from "hence";
const posts = register("posts"); ${more}
export const put = mutation((ctx) => posts.put(ctx, "old", {}));
export const version = query(() => ${version});`;
write("shop/index.ts", code(1));
let said = "";
const dev = background(HENCE, ["dev", `${ROOT}/shop`, "--dir", DIR, "--port", String(PORT)], { stdio: ["ignore", "pipe", "inherit"] });
dev.stdout.on("data", (text) => (said += text));
const until = async (pattern) => { for (let tries = 0; !pattern.test(said); await sleep(100)) if (++tries > 400) end(2, `could not set up: ${said}`.replaceAll("\n", " ")); };
await until(/Deployed/);
must(["call", "shop", "put", "{}"]);
await sleep(1000);
said = "";
write("shop/index.ts", code(2, `index("byTag", posts, (post) => (post.tags${CONTROL ? " ?? []" : ""}).map((tag) => ({ in: tag })));`));
await until(/byTag/);
const live = must(["call", "shop", "version", "{}"]), isFalse = live == "2" && said.includes("Not deployed");
let rolled;
for (let tries = 0; tries < 10 && (rolled = hence(["rollback", "shop"])).code; tries++) await sleep(300);
if (rolled.code) end(2, `could not set up: ${rolled.err}`);
await sleep(4000);
log(said);
const later = must(["call", "shop", "version", "{}"]);
end(isFalse || later != "1" ? 1 : 0, `with version ${live} live it ${isFalse ? "said" : "did not say"} "Not deployed", and 4 s after a rollback to 1, version ${later} is live`);
