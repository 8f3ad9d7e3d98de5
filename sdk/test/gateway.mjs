// Stand-ins for gateways.
import { once } from "node:events";
import { createServer } from "node:http";
import { Client } from "../dist/index.js";

/** A gateway that keeps each request's headers, and lets `answer(response, count)` reply. */
export async function gateway(t, answer) {
  const seen = [];
  const server = createServer((request, response) => answer(response, seen.push(request.headers)));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, seen };
}

export const client = (gateways, options) => new Client({ app: "a", key: "k", gateways: gateways.map(({ url }) => url), ...options });
export const ok = (response, token) => response.writeHead(200, { "Hence-Session": token }).end("7");
export const problem = (response, status, code, headers) => response.writeHead(status, headers).end(JSON.stringify({ code, detail: "why" }));
