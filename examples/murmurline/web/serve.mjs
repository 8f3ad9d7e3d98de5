// Serves Murmurline's page on loopback, prints its address, and exits when the cluster stops.
//
//   node serve.mjs PATH/TO/hence [--dir D]
//
// The page calls the gateways itself. This server only hands it the app's key, and kills executors.
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { promisify } from "node:util";

const APP = "murmurline";
const TYPES = { html: "text/html", css: "text/css", js: "text/javascript" };

const [program, ...options] = process.argv.slice(2);
const hence = async (...words) => (await promisify(execFile)(program, [...words, ...options], { maxBuffer: 1 << 26 })).stdout;
const status = async () => JSON.parse(await hence("status", "--json"));
const settings = { app: APP, key: (await hence("key", APP)).trim(), gateways: (await status()).gateways };

async function killExecutor() {
  const executors = (await status()).nodes.filter((node) => node.app === APP && node.up);
  const victim = executors[Math.floor(Math.random() * executors.length)];
  if (victim) process.kill(victim.pid, "SIGKILL");
  return { pid: victim?.pid ?? null };
}

async function answer({ method, url, headers }) {
  // Other sites' pages can reach loopback too, but not under this name or with this key.
  if (headers.host !== host) throw new Error(`use http://${host}/`);
  if (url === "/settings") return ["application/json", JSON.stringify(settings)];
  if (url === "/kill" && method === "POST" && headers.authorization === settings.key) {
    return ["application/json", JSON.stringify(await killExecutor())];
  }
  const [, sdk, name, type] = /^\/(sdk\/)?(\w+\.(html|css|js))$/.exec(url === "/" ? "/index.html" : url) ?? [];
  return [TYPES[type], await readFile(new URL(sdk ? `../../../sdk/dist/${name}` : name, import.meta.url))];
}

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
