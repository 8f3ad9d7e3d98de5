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

/**
 * Calls `listener` whenever a browser's connections may have died without a word: the device has changed networks, or
 * the page has woken. It returns the function that stops that.
 */
export function onNetworkChange(listener: () => void): () => void {
  const { document, navigator } = globalThis;
  const connection = (navigator as { connection?: EventTarget } | undefined)?.connection;
  const events: [EventTarget | undefined, string][] = [[globalThis, "online"], [document, "visibilitychange"], [connection, "change"]];
  const notice = ({ type }: Event) => (type === "visibilitychange" && document.hidden) || listener();
  // With no `signal` option: a test's imitation of a document refuses Node's own.
  for (const [target, type] of events) target?.addEventListener?.(type, notice);
  return () => events.forEach(([target, type]) => target?.removeEventListener?.(type, notice));
}

/** Reads a response's body, and calls `onProgress` as its head and each part of it arrive. */
export async function textOf(response: Response, onProgress: () => void): Promise<string> {
  onProgress();
  if (!response.body?.getReader) return response.text();
  const [reader, decoder] = [response.body.getReader(), new TextDecoder()];
  for (let text = ""; ; onProgress()) {
    const { done, value } = await reader.read();
    text += decoder.decode(value, { stream: !done });
    if (done) return text;
  }
}
