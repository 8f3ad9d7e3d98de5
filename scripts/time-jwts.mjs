// Says what a call costs a gateway and an executor with a key, a new JWT, one that has been seen, and a bad one.
//
//   node scripts/time-jwts.mjs PATH/TO/hence [USERS] [ALGORITHM...]
//
// It starts a cluster with one of each, at PORT (7700), and sends RATE (10,000) calls a second of an empty query.
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const KINDS = { RS256: ["rsa", { modulusLength: 2048 }], ES256: ["ec", { namedCurve: "P-256" }], EdDSA: ["ed25519"] };
const [program, users = 100_000, ...chosen] = process.argv.slice(2);
const { PORT = 7700, RATE = 10_000 } = process.env;
// A machine's speed wanders, so the kinds of call take short turns, in no fixed order.
const [TURNS, CALLS_A_TURN] = [150, 400];

const folder = mkdtempSync(`${tmpdir()}/hence-jwts-`);
const hence = (line) => execFileSync(program, [...line.split(" "), "--dir", `${folder}/cluster`], { encoding: "utf8", stdio: "pipe" }).trim();
const median = (numbers) => numbers.toSorted((a, b) => a - b)[numbers.length >> 1];
const pick = (items) => items[Math.floor(Math.random() * items.length)];

/** With the claims that a common provider's access token has. */
async function token(alg, key, user) {
  const iat = Math.floor(Date.now() / 1000);
  const sub = `auth|${String(user).padStart(24, "0")}`;
  const claims = { iss: "https://login.example.com/", sub, aud: "app", iat, exp: iat + 3600, scope: "openid profile", azp: "c".repeat(32) };
  const signed = [{ alg, typ: "JWT", kid: alg }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const signature = await promisify(sign)(alg === "EdDSA" ? null : "sha256", Buffer.from(signed), { key, dsaEncoding: "ieee-p1363" });
  return `${signed}.${signature.toString("base64url")}`;
}

function cpuMicros(pid) {
  const nanos = (thread) => parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8"));
  return readdirSync(`/proc/${pid}/task`).reduce((sum, thread) => sum + nanos(thread), 0) / 1000;
}

/** Makes a call with each of the bearers, and returns each process's CPU time a call. */
async function time(sockets, pids, bearers, status) {
  // They are made first, or cold tokens would slow this program, and the gateway would get smaller batches of them.
  const requests = bearers.map((bearer) => Buffer.from(`POST /v1/apps/app/call/empty HTTP/1.1\r\nAuthorization: Bearer ${bearer}\r\n\r\n`));
  const [idle, before, began] = [[...sockets], pids.map(cpuMicros), performance.now()];
  for (const [index, request] of requests.entries()) {
    while (idle.length === 0 || index > ((performance.now() - began) * RATE) / 1000) await sleep(1);
    const socket = idle.pop();
    socket.write(request);
    socket.once("data", (answer) => {
      if (answer.latin1Slice(9, 12) !== String(status)) throw new Error(String(answer));
      idle.push(socket);
    });
  }
  while (idle.length < sockets.length) await sleep(1);
  return pids.map((pid, index) => (cpuMicros(pid) - before[index]) / bearers.length);
}

hence(`up --detach --port ${PORT} --storage 3 --gateways 1`);
process.on("exit", () => (hence("down"), rmSync(folder, { recursive: true })));
mkdirSync(`${folder}/app`);
writeFileSync(`${folder}/app/index.js`, `import { query } from "hence"; export const empty = query({ access: "anyone" }, () => {});`);
hence(`deploy ${folder}/app`);
hence("scale app --min 1 --max 1");
hence("call app empty");
const [key, { gateways, nodes }] = [hence("key app"), JSON.parse(hence("status --json"))];
const pids = ["gateway", "executor"].map((role) => nodes.find((node) => node.roles.includes(role)).pid);
const sockets = Array.from({ length: 64 }, () => connect({ host: "127.0.0.1", port: new URL(gateways[0]).port, noDelay: true }));
await Promise.all(sockets.map((socket) => once(socket, "connect")));

for (const alg of chosen.length > 0 ? chosen : Object.keys(KINDS)) {
  const { publicKey, privateKey } = generateKeyPairSync(...KINDS[alg]);
  writeFileSync(`${folder}/jwks.json`, JSON.stringify({ keys: [{ ...publicKey.export({ format: "jwk" }), kid: alg }] }));
  hence(`auth app --issuer https://login.example.com/ --audience app --jwks ${folder}/jwks.json`);
  const tokens = await Promise.all(Array.from({ length: users }, (_, user) => token(alg, privateKey, user)));
  const forged = () => tokens[0].replace(/\..*\./, `.${Math.random().toString(36).slice(2)}.`);
  const [repeated, first] = [forged(), await time(sockets, pids, tokens, 200)];
  const kinds = {
    key: [() => key, 200],
    "seen JWT": [() => pick(tokens), 200],
    "bad JWT, repeated": [() => repeated, 401],
    "bad JWT, each new": [forged, 401],
  };
  const turns = [];
  for (let turn = 0; turn < TURNS; turn++) {
    turns.push({});
    for (const [name, [bearer, status]] of Object.entries(kinds).sort(() => Math.random() - 0.5)) {
      turns[turn][name] = await time(sockets, pids, Array.from({ length: CALLS_A_TURN }, bearer), status);
    }
  }
  const row = (cost) => ({ gateway: +cost(0).toFixed(1), executor: +cost(1).toFixed(1) });
  console.log(`${alg}, ${users} users, tokens of ${tokens[0].length} bytes: µs of CPU a call`);
  console.table({
    ...Object.fromEntries(Object.keys(kinds).map((name) => [name, row((role) => median(turns.map((turn) => turn[name][role])))])),
    "new JWT": row((role) => first[role]),
    "seen JWT less key": row((role) => median(turns.map((turn) => turn["seen JWT"][role] - turn.key[role]))),
  });
}
process.exit();
