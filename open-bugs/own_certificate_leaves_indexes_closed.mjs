#!/usr/bin/env node
// Indexes should be built after an import, also in a cluster whose gateways have `--https-certificate`, which security.md offers. It says only that `hence call` then needs `--gateway`.
//
// What happens: an import of one line closes the app's index, and cannot build it. All pages fail from then on. The error advises
// `hence indexes --build`, which fails in the same way. Neither command, nor deploy, rollback or `storage delete`, has `--gateway` or `--authority`.
// Right: the index is built, or the command refuses before it closes anything and says what to set.
// Cause: `Build::add_all` (crates/hence/src/commands/indexes.rs) calls through the public gateways with `Way::from_environment`, which reads HENCE_GATEWAY and
// HENCE_AUTHORITY. No page of the manual has those, nor does these commands' help or their error. Nothing tries the gateway before `close`.
// CONTROL=1 sets them.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { CONTROL, Cluster, HENCE, ROOT, at, end, run, say, within, write } from "./lib/clusters.mjs";

const PORT = 28000;
const openssl = (words) => execFileSync("openssl", words.split(" "), { cwd: ROOT, stdio: "pipe" }), EC = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
openssl(`req -x509 ${EC} -subj /CN=authority -keyout ca.key -out ca.pem`);
openssl(`req ${EC} -subj /CN=site -addext subjectAltName=DNS:localhost -keyout site.key -out site.csr`);
openssl("x509 -req -in site.csr -CA ca.pem -CAkey ca.key -copy_extensions copy -out site.crt");
write("site.pem", fs.readFileSync(at("site.crt"), "utf8") + fs.readFileSync(at("site.key"), "utf8"));
const cluster = new Cluster("cluster", PORT), nodes = [], url = `https://localhost:${PORT}`;
const start = (...words) => nodes.push(run(HENCE, [...words, "--dir", cluster.dir, "--address", "127.0.0.1"].map(String)));
const join = (n, roles, ...more) => start("join", "--data", at(`node${n}`), "--zone", `z${n}`, "--port", PORT + 110 * n, "--machine", `m${n}`, "--memory-mb", 512, "--roles", roles, ...more);
await cluster.must(["init", "--ledgers", 1, "--registry", `etcd://127.0.0.1:${PORT + 490}`]);
start("etcd", "--data", at("etcd"));
for (const n of [1, 2, 3]) join(n, "controller,storage");
await cluster.must(["found"]);
join(0, "gateway,executor", "--https-certificate", at("site.pem"));
await within(20_000, async () => (await cluster.cmd(["status", "--json"])).out.includes("https://"));

await cluster.deploy("blog", `import { index, mutation, query, register } from "hence";
const posts = register("posts"), all = index("all", posts, (at) => [{ in: "", by: at }]);
export const put = mutation({ barrier: true }, (ctx) => posts.put(ctx, "p0", 0));
export const listed = query(async (ctx) => (await all.page(ctx, "")).items.length);`);
const call = (fn) => cluster.cmd(["call", "blog", fn, "{}", "--gateway", url, "--authority", at("ca.pem")]);
await call("put");
const before = await call("listed");
if (before.out !== "1") end(2, `the page is wrong to begin with: ${before.all}`);
if (CONTROL) cluster.env = { HENCE_GATEWAY: url, HENCE_AUTHORITY: at("ca.pem") };
for (const words of [["import", "blog", write("line", '{"family":"posts","id":"p1","value":1}')], ["indexes", "blog", "--build"]]) say(words[0], (await cluster.cmd(words)).all);
const page = await call("listed");
for (const node of nodes.reverse()) {
  node.child.kill();
  await Promise.race([node, new Promise((wake) => setTimeout(wake, 5000))]);
}
end(page.out === "2" ? 0 : 1, `the page: ${page.all}`);
