// Ports for clusters that start side by side, in one process or many.
//
// A cluster has a block of ports. Listening on the block's first port is the claim, which therefore ends with its
// process, however that ends. Hence's own tests divide the ports in the same way (testing/ports).
import { once } from "node:events";
import { createServer, type Server } from "node:net";

/** They lie below those that Linux picks for outgoing connections. */
const [FIRST, END] = [22_000, 32_000];
const BLOCK = 200;
/** What the smallest cluster's nodes take. Executors have the block's second half, and skip ports that are in use. */
const NODE_PORTS = 20;
/** The second is the serving machine's. */
const HOSTS = ["127.0.0.1", "127.0.1.1"];

/** Claims a free block for the rest of this process's life, and returns the port for `hence up --port`. */
export async function claimPorts(): Promise<number> {
  for (let block = FIRST; block < END; block += BLOCK) {
    const claim = await listen(HOSTS[0], block);
    if (claim && (await areFree(block + 1))) return block + 1;
    claim?.close();
  }
  throw new Error(`every block of ${BLOCK} ports from ${FIRST} to ${END} is in use; stop some clusters`);
}

async function areFree(first: number): Promise<boolean> {
  const ports = Array.from({ length: NODE_PORTS }, (_, index) => first + index);
  const servers = await Promise.all(HOSTS.flatMap((host) => ports.map((port) => listen(host, port))));
  await Promise.all(servers.map((server) => server && once(server.close(), "close")));
  return !servers.includes(undefined);
}

async function listen(host: string, port: number): Promise<Server | undefined> {
  const server = createServer((socket) => socket.destroy()).unref();
  try {
    await once(server.listen(port, host), "listening");
    return server;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return undefined;
    throw error;
  }
}
