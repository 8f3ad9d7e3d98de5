/**
 * Reads one shard of a stream of changes. The cluster keeps the ids that are yet to be read, so a reader keeps nothing.
 *
 * Invariant: a batch is finished with just the token of its own read. A newer one would also cover changes that it lacks.
 */
import type { CallOptions } from "./client.js";
import { HenceError } from "./error.js";
import { refuseUnknown } from "./options.js";
import { Session } from "./session.js";
import { sleep } from "./time.js";

const MAX_LIMIT = 5000;
/** Between looks at a shard that has been read to its end. */
const IDLE_MS = 250;

export interface ChangesOptions {
  /** From 0. It may be left out if the stream has only one. */
  shard?: number;
  /** The most items in a batch. Default: 500. */
  limit?: number;
  signal?: AbortSignal;
}

export interface Batch<Value> {
  /** A record that has been deleted has no `value`. */
  items: { id: string; value?: Value }[];
  /** Of two batches with the same id, the one with the higher version has its later state. */
  version: number;
  /** Says that the items are safely stored. They come again unless this is called. */
  done(): Promise<void>;
}

type Call = (name: string, args: unknown, options: CallOptions) => Promise<unknown>;
type Read<Value> = Omit<Batch<Value>, "done"> & { members: string[]; shards: number };

export async function* readChanges<Value>(call: Call, name: string, options: ChangesOptions): AsyncGenerator<Batch<Value>> {
  refuseUnknown(options, { shard: true, limit: true, signal: true });
  const { shard = 0, limit: most = 500, signal } = options;
  if (!Number.isInteger(most) || most < 1 || most > MAX_LIMIT) throw new RangeError(`limit must be from 1 to ${MAX_LIMIT}`);
  // A version tells of a snapshot alone, so this session must have no writes of the app's on top of it.
  const session = new Session();
  // It goes round the shard, so that ids which keep changing cannot keep the others waiting.
  let after: string | null = null;
  for (let limit = most; ; ) {
    const [sent, reading] = [session.toString(), new Session(session.toString())];
    let read: Read<Value>;
    try {
      read = (await call("$index/read", { name, shard, after, limit }, { session: reading, signal })) as Read<Value>;
    } catch (error) {
      // Large values may not fit in one answer.
      if (limit === 1 || !hasCode(error, "function_error", "too_many_misses")) throw error;
      limit = Math.ceil(limit / 4);
      continue;
    }
    const [{ items, version, members, shards }, token] = [read, reading.toString()];
    if (options.shard === undefined && shards > 1) throw new TypeError(`"${name}" has ${shards} shards: say which to read`);
    session.forget(sent);
    session.join(token);

    const done = async () => {
      const finishing = new Session(token);
      // Such a batch just comes again.
      const unlessTooOld = (error: unknown) => hasCode(error, "token_too_old") || Promise.reject(error);
      await call("$index/done", { name, shard, members }, { session: finishing, signal }).catch(unlessTooOld);
      session.join(finishing.toString());
    };
    if (items.length > 0) yield { items, version, done };
    const isCaughtUp = after === null && items.length < limit;
    [after, limit] = [items.length < limit ? null : members[members.length - 1], Math.min(most, 2 * limit)];
    if (isCaughtUp) await sleep(IDLE_MS, signal);
  }
}

function hasCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof HenceError && codes.includes(error.code);
}
