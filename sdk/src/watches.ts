import { onNetworkChange } from "./connections.js";
import { HenceError, report } from "./error.js";
import { sleep, unlessAborted } from "./time.js";

const MAX_WATCHES = 256;
export const TOO_MANY = `a client may have ${MAX_WATCHES} watches at most`;
/** A little less than proxies commonly let a request take. */
const WAIT_MS = 55_000;
/** It asks no more often than this, but for a new watch or the client's own write. */
const MIN_GAP_MS = 250;
/** So many of a smaller size fit in one answer. */
const MIN_KEPT_LENGTH = 4096;
const LONGEST_PAUSE_MS = 30_000;
/** The longest that a mutation's caller is kept waiting for the watches: at first, and once answers have proved slower. */
const FIRST_HOLD_MS = 1000;
const MAX_HOLD_MS = 15_000;
/** An answer that a join has overtaken is dropped, unless so many in a row have been, over so long a time. */
const MAX_OVERTAKEN = 2;
const MAX_OVERTAKEN_MS = 1000;

export interface Watch {
  name: string;
  /** As JSON. */
  args: string;
  onResult(result: unknown): void;
  /** The query threw or was refused. */
  onError(error: HenceError): void;
  /** The whole batch got no answer, or was refused. */
  onTrouble(error: HenceError): void;
  /** Of the outcome that it was last given. */
  digest?: string;
  /** That outcome as JSON, if it is large. After an error it is given again from here: all of them might not fit in one answer. */
  kept?: string;
  hasFailed?: boolean;
}

export interface Observer {
  /** The watches have been told of all that an answer held, which may be nothing. */
  answered(): void;
  userChanged(): void;
}

/** One for each query that was asked. It is `null` if the outcome is still the same. */
export type Outcome = null | {
  digest: string;
  result?: unknown;
  error?: { status: number; code: string; detail: string; data?: unknown };
};

/** Sends a batch to a gateway, and tries others until it gives up. There are no outcomes if none has changed. */
type Ask = (body: string, waitMs: number, signal: AbortSignal) => Promise<Outcome[] | undefined>;

/**
 * One client's live queries. A single call waits for them all, so they share a connection, and each answer is true of
 * one snapshot. It carries the session's tokens, so the next never goes back.
 */
export class Watches {
  readonly #all = new Set<Watch>();
  readonly #observers: Observer[] = [];
  /** They wait for the next answer or failure, or until nothing is watched. */
  readonly #waiting: (() => void)[] = [];
  readonly #ask: Ask;
  readonly #joins: () => number;
  readonly #giveUpAfterMs: number;
  /** Ends the call or the pause under way. There is none while nothing is watched. */
  #turn?: AbortController;
  /** The call under way, if it was told not to wait. */
  #refresh?: Promise<unknown>;
  /** Since when the results have lacked a new watch or one of the client's writes. */
  #staleSince?: number;
  #holdMs = FIRST_HOLD_MS;
  /** How many answers in a row joins have overtaken, and when the first came. */
  #overtaken?: { count: number; since: number };
  #user?: { id: unknown };

  /** `joins` counts the other sessions that the client's has joined. */
  constructor(ask: Ask, joins: () => number, giveUpAfterMs: number) {
    this.#giveUpAfterMs = giveUpAfterMs;
    this.#joins = joins;
    this.#ask = ask;
  }

  get isFull(): boolean {
    return this.#all.size >= MAX_WATCHES;
  }

  /** Returns the function that stops it. */
  add(watch: Watch): () => void {
    if (this.isFull) throw new RangeError(TOO_MANY);
    this.#all.add(watch);
    if (!this.#turn) void this.#run();
    else if (!this.#refresh) this.#askAgain();
    return () => {
      if (this.#all.delete(watch) && this.#all.size === 0) this.#turn?.abort();
    };
  }

  observe(observer: Observer): void {
    this.#observers.push(observer);
  }

  /** Asks again at once, even if nothing has changed. It resolves when that has been answered or has failed. */
  async refresh(): Promise<void> {
    if (!this.#turn) return;
    this.#askAgain();
    await new Promise<void>((wake) => this.#waiting.push(wake));
  }

  /** Takes word of a mutation whose token is in the session. Once this resolves, no result lacks it. */
  async wrote(): Promise<void> {
    // Writes in quick succession would have every answer dropped, so now and then one lets an answer arrive first.
    const isStarved = performance.now() - (this.#staleSince ?? Infinity) > MIN_GAP_MS;
    if (isStarved && this.#refresh) {
      const limit = AbortSignal.timeout(this.#holdMs);
      await unlessAborted(this.#refresh, limit).catch(() => {});
      if (limit.aborted) this.#holdMs = MAX_HOLD_MS;
    }
    if (this.#turn) this.#askAgain();
  }

  /** Takes word of who is signed in. What was asked for anyone else is dropped, and each watch gets its outcome afresh. */
  belongTo(id: unknown): void {
    if (id === (this.#user ??= { id }).id) return;
    this.#user = { id };
    for (const watch of this.#all) watch.digest = undefined;
    if (this.#turn) this.#askAgain();
    for (const observer of this.#observers) observer.userChanged();
  }

  #wakeWaiting(): void {
    for (const wake of this.#waiting.splice(0)) wake();
  }

  #askAgain(): void {
    this.#staleSince ??= performance.now();
    this.#turn?.abort();
  }

  async #run(): Promise<void> {
    let [failures, nextAt] = [0, 0];
    // An answer that is on its way needs no help, as its silence is soon noticed.
    const stopListening = onNetworkChange(() => this.#refresh || this.#askAgain());
    while (this.#all.size > 0) {
      const { signal } = (this.#turn = new AbortController());
      try {
        // Even with no pause, the watches that are begun together go in one call.
        await sleep(Math.max(0, nextAt - performance.now()), signal);
        const watches = [...this.#all];
        const waits = this.#staleSince === undefined && watches.every(({ digest, hasFailed }) => digest && !hasFailed);
        nextAt = waits ? performance.now() + MIN_GAP_MS : 0;
        const exchange = this.#exchange(watches, waits ? WAIT_MS : 0, signal);
        this.#refresh = waits ? undefined : exchange;
        await exchange;
        failures = 0;
      } catch (error) {
        nextAt = 0;
        if (signal.aborted) {
          this.#reportStarvation();
          continue;
        }
        nextAt = performance.now() + Math.min(LONGEST_PAUSE_MS, 1000 * 2 ** failures++) * (0.5 + Math.random() / 2);
        this.#fail(error as HenceError);
      } finally {
        this.#refresh = undefined;
      }
    }
    stopListening();
    this.#turn = this.#staleSince = this.#overtaken = undefined;
    this.#wakeWaiting();
  }

  async #exchange(watches: Watch[], waitMs: number, signal: AbortSignal): Promise<void> {
    const item = ({ name, args, digest }: Watch) =>
      `{"function":${JSON.stringify(name)},"args":${args},"unless":${JSON.stringify(digest ?? null)}}`;
    const [joins, began] = [this.#joins(), performance.now()];
    const outcomes = await this.#ask(`[${watches.map(item).join(",")}]`, waitMs, signal);
    const isOvertaken = this.#joins() !== joins;
    if (isOvertaken && !this.#isStarvedByJoins()) this.#askAgain();
    signal.throwIfAborted();
    this.#staleSince = isOvertaken ? performance.now() : undefined;
    this.#overtaken = undefined;
    if (!waitMs && performance.now() - began < FIRST_HOLD_MS) this.#holdMs = FIRST_HOLD_MS;
    watches.forEach((watch, index) => {
      const outcome = outcomes?.[index] ?? (watch.hasFailed && watch.digest && watch.kept ? (JSON.parse(watch.kept) as Outcome) : null);
      if (!outcome) return;
      const [{ digest, result, error }, json] = [outcome, JSON.stringify(outcome)];
      [watch.digest, watch.kept, watch.hasFailed] = [digest, json.length < MIN_KEPT_LENGTH ? undefined : json, false];
      if (!error) this.#tell(watch, () => watch.onResult(result));
      else this.#tell(watch, () => watch.onError(new HenceError(error.detail, error.code, error.status, "no", "", error.data)));
    });
    for (const observer of this.#observers) observer.answered();
    this.#wakeWaiting();
  }

  /** Counts an answer that was asked for before a join. Unlike a mutation's caller, a join cannot be kept waiting to let one through. */
  #isStarvedByJoins(): boolean {
    const overtaken = (this.#overtaken ??= { count: 0, since: performance.now() });
    return overtaken.count++ >= MAX_OVERTAKEN && performance.now() - overtaken.since >= MAX_OVERTAKEN_MS;
  }

  #reportStarvation(): void {
    if (performance.now() - (this.#staleSince ?? Infinity) <= this.#giveUpAfterMs) return;
    this.#staleSince = performance.now();
    this.#fail(new HenceError("each answer was overtaken by one of this client's writes or joins", "timed_out", 0, "no", ""));
  }

  /** Each watch is then given its next outcome even if that is the same as before, so that it knows the trouble is over. */
  #fail(error: HenceError): void {
    for (const watch of Array.from(this.#all)) {
      watch.hasFailed = true;
      if (!watch.kept) watch.digest = undefined;
      this.#tell(watch, () => watch.onTrouble(error));
    }
    this.#wakeWaiting();
  }

  #tell(watch: Watch, listener: () => void): void {
    if (this.#all.has(watch)) report(listener);
  }
}
