import { sleep } from "./time.js";

/** A browser has six plain HTTP connections to an address, for all its tabs. So many of one origin's may wait. */
const MAX_WAITING = 2;
const POLL_GAP_MS = 1000;

/**
 * Has `ask` wait at a gateway, unless that could leave a browser no connection for calls. It then waits here for a
 * moment instead. Over HTTPS, all calls share one connection.
 */
export async function sparingConnections<T>(
  gateways: string[],
  waitMs: number,
  signal: AbortSignal,
  ask: (waitMs: number) => Promise<T>,
): Promise<T> {
  const isBrowser = "document" in globalThis || "importScripts" in globalThis;
  if (!waitMs || !isBrowser || gateways.every((url) => /^https:/i.test(url))) return ask(waitMs);
  // Only a secure page, or one on localhost, has locks, and a sandboxed one may not use them.
  const hasLocks = globalThis.navigator?.locks && globalThis.origin !== "null";
  for (let place = 0; place < MAX_WAITING && hasLocks; place++) {
    const held = await navigator.locks.request(`hence-wait-${place}`, { ifAvailable: true }, async (lock) =>
      lock ? { answer: await ask(waitMs) } : undefined,
    );
    if (held) return held.answer;
  }
  await sleep(POLL_GAP_MS, signal);
  return ask(0);
}
