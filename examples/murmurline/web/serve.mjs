// Serves Murmurline's page on loopback, prints its address, and exits when the cluster stops.
//
//   node serve.mjs PATH/TO/hence [--dir D]
//
// The page calls the gateways itself. This server only gives the app a key to sign JWTs with, and kills executors.
import { execFile } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const APP = "murmurline";
const TYPES = { html: "text/html", css: "text/css", js: "text/javascript" };

const [program, ...options] = process.argv.slice(2);
const status = async () => JSON.parse(await hence(["status", "--json"]));
const settings = { app: APP, gateways: (await status()).gateways };

async function hence(words, input) {
  const running = promisify(execFile)(program, [...words, ...options], { maxBuffer: 1 << 26 });
  running.child.stdin.end(input);
  return (await running).stdout;
}

/** The app gets the private half as a secret, and the gateways get the public half. */
async function makeSigningKey() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  await hence(["secret", APP, "SIGNING_KEY"], JSON.stringify(privateKey.export({ format: "jwk" })));
  const folder = await mkdtemp(join(tmpdir(), "murmurline-"));
  const jwks = join(folder, "jwks.json");
  await writeFile(jwks, JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] }));
  await hence(["auth", APP, "--issuer", APP, "--audience", APP, "--jwks", jwks]).finally(() => rm(folder, { recursive: true }));
}

async function killExecutor() {
  const executors = (await status()).nodes.filter((node) => node.app === APP && node.up);
  const victim = executors[Math.floor(Math.random() * executors.length)];
  if (victim) process.kill(victim.pid, "SIGKILL");
  return { pid: victim?.pid ?? null };
}

async function answer({ method, url, headers }) {
  // Other sites' pages can reach loopback too, but not under this name or from this origin.
  if (headers.host !== host) throw new Error(`use http://${host}/`);
  if (url === "/settings") return ["application/json", JSON.stringify(settings)];
  if (url === "/kill" && method === "POST" && headers.origin === `http://${host}`) {
    return ["application/json", JSON.stringify(await killExecutor())];
  }
  const [, sdk, name, type] = /^\/(sdk\/)?(\w+\.(html|css|js))$/.exec(url === "/" ? "/index.html" : url) ?? [];
  return [TYPES[type], await readFile(new URL(sdk ? `../../../sdk/dist/${name}` : name, import.meta.url))];
}

if (!(await hence(["auth", APP])).startsWith("issuer")) await makeSigningKey();

const server = createServer((request, response) =>
  answer(request).then(
    ([type, body]) => response.writeHead(200, { "Content-Type": `${type}; charset=utf-8` }).end(body),
    (error) => response.writeHead(404).end(error.message),
  ),
);
await new Promise((listening) => server.listen(0, "127.0.0.1", listening));
const host = `127.0.0.1:${server.address().port}`;
console.log(`http://${host}/`);

const anyGateway = () => Promise.any(settings.gateways.map((gateway) => fetch(`${gateway}/health`).then((answer) => answer.text())));
setInterval(() => anyGateway().catch(() => process.exit()), 1000);
