import { onNetworkChange } from "./connections.js";
import { HenceError, report } from "./error.js";
import { Session } from "./session.js";
import { Starvation } from "./starvation.js";
import { Stragglers } from "./stragglers.js";
import { atMost, sleep, unlessAborted } from "./time.js";

const MAX_WATCHES = 256;
export const TOO_MANY = `a client may have ${MAX_WATCHES} watches at most`;
/** A little less than proxies commonly let a request take. */
const WAIT_MS = 55_000;
/** It asks no more often than this, but for a new watch or the client's own write. */
const MIN_GAP_MS = 250;
/** So many of a smaller size fit in one answer. */
const MIN_KEPT_LENGTH = 4096;
const LONGEST_PAUSE_MS = 30_000;
/** How long after `refresh` the user counts as the same, while `token` has not returned. */
const UNKNOWN_USER_MS = 250;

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
  /** A later outcome, from an answer that was dropped. It is given if the next answer finds it unchanged. */
  unshown?: Outcome;
  /** How often its query has run out of time since it was last answered. */
  timeouts?: number;
  /** Whether it must be told so if it is left out of the batch: it has been told something before, or has waited long enough. */
  isOwedOutcome?: boolean;
}

export interface Observer {
  /** The watches have been told of all that an answer held, which may be nothing. */
  answered(): void;
  userChanged(): void;
  /** The user may have signed out, and `token` is slow to say. The next answer or trouble ends that. */
  userUnknown(): void;
}

/** One for each query that was asked. It is `null` if the outcome is still the same. */
export type Outcome = null | {
  digest: string;
  result?: unknown;
  error?: { status: number; code: string; detail: string; data?: unknown };
};

/** Takes the places in a batch of the queries that have run out of time, and how many attempts have. Gives the next one's body. */
export type OnTimedOut = (places: number[], timeouts: number) => string;

/** Sends a batch to a gateway, and tries others until it gives up. There are no outcomes if none has changed. */
export type Ask = (
  body: string,
  waitMs: number,
  options: { signal: AbortSignal; onTimedOut: OnTimedOut; session?: Session },
) => Promise<Outcome[] | undefined>;

/** A request for the watches' outcomes, until they have been told of its answer. */
interface Request {
  readonly waits: boolean;
  readonly signal: AbortSignal;
  /** Since it began, the user has changed, or a call has returned which may have seen or written more than it finds. */
  isOvertaken: boolean;
  ended?: Promise<void>;
  /** All the calls that return meanwhile wait for this, which is not for long. */
  hold?: Promise<unknown>;
}

/** Those that are running in each session. Several clients may share one. */
const running = new WeakMap<Session, Set<Watches>>();

/**
 * One client's live queries. A single request waits for them all, so they share a connection, and each answer is true of
 * one snapshot. It carries the session's tokens, so the next never goes back.
 *
 * Invariant: once a call has returned, no result is given that was asked for without that call's token. Tokens cannot be
 * compared, so such an answer is dropped. So that frequent calls do not have all dropped, they are then held for the next.
 */
export class Watches {
  readonly #all = new Set<Watch>();
  readonly #observers: Observer[] = [];
  /** They wait for the next answer or failure, or until nothing is watched. */
  readonly #waiting: (() => void)[] = [];
  readonly #starvation = new Starvation();
  readonly #stragglers = new Stragglers((watch, signal) => this.#tryAlone(watch, signal), () => this.#askAgain());
  readonly #ask: Ask;
  readonly #identify: () => Promise<unknown>;
  readonly #session: Session;
  readonly #giveUpAfterMs: number;
  /** Ends the request or the pause under way. There is none while nothing is watched. */
  #turn?: AbortController;
  #request?: Request;
  #user?: { id: unknown };
  /** A listener has called `refresh`, so it may have signed the user out. */
  #doubtsUser = false;

  /** `identify` finds out who is signed in, and tells `belongTo`. */
  constructor(ask: Ask, identify: () => Promise<unknown>, session: Session, giveUpAfterMs: number) {
    this.#ask = ask;
    this.#identify = identify;
    this.#session = session;
    this.#giveUpAfterMs = giveUpAfterMs;
  }

  /** Takes word of a call whose token is in the session. Once this resolves, no result lacks what it saw or wrote. */
  static async follow(session: Session, hasWritten: boolean): Promise<void> {
    await Promise.all(Array.from(running.get(session) ?? [], (watches) => watches.#follow(hasWritten)));
  }

  get isFull(): boolean {
    return this.#all.size >= MAX_WATCHES;
  }

  /** Returns the function that stops it. */
  add(watch: Watch): () => void {
    if (this.isFull) throw new RangeError(TOO_MANY);
    this.#all.add(watch);
    if (!this.#turn) void this.#run();
    else if (!this.#isRefreshing) this.#askAgain();
    return () => {
      this.#stragglers.delete(watch);
      if (this.#all.delete(watch) && this.#all.size === 0) this.#turn?.abort();
    };
  }

  observe(observer: Observer): void {
    this.#observers.push(observer);
  }

  /** Asks again at once, even if nothing has changed. It resolves when that has been answered or has failed. */
  async refresh(): Promise<void> {
    if (!this.#turn) return;
    this.#doubtsUser = true;
    this.#askAgain();
    const answered = this.#nextAnswer();
    const timer = setTimeout(() => this.#observers.forEach((it) => it.userUnknown()), UNKNOWN_USER_MS);
    void Promise.race([answered, this.#identify().catch(() => {})]).then(() => clearTimeout(timer));
    await answered;
  }

  /** Has a new answer come soon, in place of any that is on its way. A slow one is left to end, which shows how slow it is. */
  catchUp(): void {
    if (this.#request) this.#request.isOvertaken = true;
    if (this.#turn && !(this.#isRefreshing && this.#starvation.isStarved)) this.#askAgain();
  }

  /** Waits for the answer that `catchUp` has asked for, but no longer than a call is held, and not if that is behind a slow one. */
  async letAnswerThrough(): Promise<void> {
    const isBehind = this.#request?.isOvertaken && !this.#request.signal.aborted;
    if (this.#turn && !isBehind) await atMost(this.#starvation.holdMs, this.#nextAnswer());
  }

  /** Takes word of who is signed in. What was asked for anyone else is dropped, and each watch gets its outcome afresh. */
  belongTo(id: unknown): void {
    if (id === (this.#user ??= { id }).id) return;
    this.#user = { id };
    if (this.#request) this.#request.isOvertaken = true;
    for (const watch of this.#all) watch.digest = watch.unshown = undefined;
    if (this.#turn) this.#askAgain();
    for (const observer of this.#observers) observer.userChanged();
  }

  /** Whether a request is under way that was told not to wait. */
  get #isRefreshing(): boolean {
    return this.#request?.waits === false;
  }

  async #follow(hasWritten: boolean): Promise<void> {
    const request = this.#request;
    if (request?.ended && !request.waits && !request.isOvertaken && this.#starvation.isStarved) {
      await (request.hold ??= atMost(this.#starvation.holdMs, request.ended));
    }
    // After a read, a wait goes on: it is answered if there is anything to show.
    if (request) request.isOvertaken = true;
    if (hasWritten) this.catchUp();
  }

  #nextAnswer(): Promise<void> {
    return new Promise((wake) => this.#waiting.push(wake));
  }

  #wake(count: number): void {
    for (const wake of this.#waiting.splice(0, count)) wake();
  }

  #askAgain(): void {
    this.#starvation.begin();
    this.#turn?.abort();
  }

  async #run(): Promise<void> {
    let [failures, nextAt, nextWaitAt, isOverdue] = [0, 0, 0, false];
    const ofSession = running.get(this.#session) ?? new Set();
    running.set(this.#session, ofSession.add(this));
    // An answer that is on its way needs no help, as its silence is soon noticed.
    const stopListening = onNetworkChange(() => this.#isRefreshing || this.#askAgain());
    while (this.#all.size > 0) {
      const { signal } = (this.#turn = new AbortController());
      try {
        if (isOverdue) {
          isOverdue = false;
          // Trouble ends a refresh, and shows the last results again, so it must be known whose those are.
          if (this.#doubtsUser) await unlessAborted(this.#identify(), signal);
          this.#fail(new HenceError("each answer was overtaken by one of this client's calls or joins", "timed_out", 0, "no", ""));
        }
        // Even with no pause, the watches that are begun together go in one request.
        await sleep(Math.max(0, nextAt - performance.now()), signal);
        const [watches, began] = [[...this.#all], performance.now()];
        const batch = this.#stragglers.batchOf(watches);
        const isTold = (watch: Watch) => (watch.digest && !watch.hasFailed) || this.#stragglers.isOnTrial(watch);
        const waits = !this.#starvation.isStale && watches.every(isTold);
        const request: Request = (this.#request = { waits, signal, isOvertaken: false });
        await (request.ended = this.#exchange(watches, batch, request));
        if (waits) nextWaitAt = began + MIN_GAP_MS;
        [failures, nextAt] = [0, this.#starvation.isStale ? 0 : nextWaitAt];
      } catch (error) {
        nextAt = 0;
        if (!signal.aborted) {
          nextAt = performance.now() + Math.min(LONGEST_PAUSE_MS, 1000 * 2 ** failures++) * (0.5 + Math.random() / 2);
          this.#fail(error as HenceError);
          continue;
        }
      } finally {
        this.#request = undefined;
      }
      isOverdue = this.#starvation.hasLasted(this.#giveUpAfterMs);
    }
    stopListening();
    ofSession.delete(this);
    this.#turn = undefined;
    this.#starvation.end();
    this.#wake(Infinity);
  }

  async #tryAlone(watch: Watch, signal: AbortSignal): Promise<boolean> {
    let hasTimedOut = false;
    const body = bodyOf([watch]);
    // Nobody is told how this ends, so it must not be what ends the session. The batch will meet the same refusal.
    const session = new Session(this.#session.toString());
    return this.#ask(body, 0, { signal, session, onTimedOut: () => ((hasTimedOut = true), body) }).then(() => false, () => hasTimedOut);
  }

  /** `batch` has those of the `watches` whose queries are run. */
  async #exchange(watches: Watch[], batch: Watch[], request: Request): Promise<void> {
    const onTimedOut: OnTimedOut = (places, timeouts) => {
      const late = batch.filter((watch, place) => places.includes(place) && this.#all.has(watch));
      // If all have been stopped, others may have been begun. The next batch has those.
      if (!batch.some((watch) => this.#all.has(watch))) this.#turn?.abort();
      else batch = this.#stragglers.timedOut(batch.filter((watch) => this.#all.has(watch)), late, timeouts);
      return bodyOf(batch);
    };
    const [joins, began] = [this.#session.joins, performance.now()];
    const outcomes = await this.#ask(bodyOf(batch), request.waits ? WAIT_MS : 0, { signal: request.signal, onTimedOut });
    request.signal.throwIfAborted();
    if (request.waits && !outcomes) return;
    if (!request.waits) this.#starvation.answeredIn(performance.now() - began);
    batch.forEach((watch, place) => ([watch.unshown, watch.timeouts] = [outcomes?.[place] ?? watch.unshown, 0]));
    for (const watch of watches) if (!batch.includes(watch)) watch.unshown = this.#stragglers.outcomeOf(watch);
    const lacksJoin = this.#session.joins !== joins;
    if (request.isOvertaken || (lacksJoin && !this.#starvation.excusesJoin())) return this.#starvation.dropped();
    this.#starvation.end();
    if (lacksJoin) this.#starvation.begin();

    // One who calls `refresh` from now on waits for the next answer.
    const waiting = this.#waiting.length;
    const steps = [...watches.map((watch) => () => this.#give(watch)), ...this.#observers.map((it) => () => it.answered())];
    this.#doubtsUser = false;
    for (const step of steps) {
      while (this.#doubtsUser) {
        this.#doubtsUser = false;
        await this.#identify();
        if (request.isOvertaken) return;
      }
      step();
    }
    this.#wake(waiting);
  }

  #give(watch: Watch): void {
    const outcome = watch.unshown ?? (watch.hasFailed && watch.digest && watch.kept ? (JSON.parse(watch.kept) as Outcome) : null);
    watch.unshown = undefined;
    if (!outcome || (outcome.digest === watch.digest && !watch.hasFailed)) return;
    const [{ digest, result, error }, json] = [outcome, JSON.stringify(outcome)];
    [watch.digest, watch.kept, watch.hasFailed] = [digest, json.length < MIN_KEPT_LENGTH ? undefined : json, false];
    if (!error) this.#tell(watch, () => watch.onResult(result));
    else this.#tell(watch, () => watch.onError(new HenceError(error.detail, error.code, error.status, "no", "", error.data)));
  }

  /** Each watch is then given its next outcome even if that is the same as before, so that it knows the trouble is over. */
  #fail(error: HenceError): void {
    const waiting = this.#waiting.length;
    this.#doubtsUser = false;
    for (const watch of Array.from(this.#all)) {
      watch.hasFailed = true;
      if (!watch.kept) watch.digest = undefined;
      this.#tell(watch, () => watch.onTrouble(error));
    }
    // A listener's `refresh` ends the pause that follows only if the user has changed. Otherwise it would ask without end.
    if (this.#doubtsUser) this.#identify().catch(() => {});
    this.#wake(waiting);
  }

  #tell(watch: Watch, listener: () => void): void {
    watch.isOwedOutcome = true;
    if (this.#all.has(watch)) report(listener);
  }
}

function bodyOf(batch: Watch[]): string {
  const item = ({ name, args, digest, unshown }: Watch) =>
    `{"function":${JSON.stringify(name)},"args":${args},"unless":${JSON.stringify(unshown?.digest ?? digest ?? null)}}`;
  return `[${batch.map(item).join(",")}]`;
}
