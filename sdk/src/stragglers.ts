import { sleep } from "./time.js";
import type { Outcome, Watch } from "./watches.js";

/** One try can be too short for a query that is only slow, or for a cold cache. */
const MAX_TIMEOUTS = 2;
/** While no result is going stale, slow queries do better to stay together. */
const MAX_TIMEOUTS_WITH_NOTHING_SHOWN = 3;
const PAUSE_MS = 5000;
const TIMED_OUT = { digest: "timed_out", error: { status: 504, code: "timed_out", detail: "the query keeps running out of time" } };

/** Runs one watch's query in a request of its own, until that ends or gives up. It resolves to whether the query kept it from ending. */
type TryAlone = (watch: Watch, signal: AbortSignal) => Promise<boolean>;

/**
 * The watches that are left out of their client's batch, because their queries keep running out of time. They are tried alone, one at
 * a time, and each goes back into the batch once it ends. Only the batch gives results, so those are still of one snapshot.
 *
 * Invariant: no watch falls behind the others in silence. One that is left out has had no result yet, or is given an error in its place.
 */
export class Stragglers {
  readonly #all = new Set<Watch>();
  readonly #tryAlone: TryAlone;
  readonly #onChange: () => void;
  #trial?: { watch: Watch; controller: AbortController };

  /** `onChange` must have the batch asked for again. */
  constructor(tryAlone: TryAlone, onChange: () => void) {
    this.#tryAlone = tryAlone;
    this.#onChange = onChange;
  }

  /** Those of `watches` that are to be in the batch. With no others to hold up, the stragglers are. */
  batchOf(watches: Watch[]): Watch[] {
    if (watches.every((watch) => this.#all.has(watch))) watches.forEach((watch) => this.delete(watch));
    return watches.filter((watch) => !this.#all.has(watch));
  }

  /** Whether a watch is left out, and has nothing to be told yet. */
  isOnTrial(watch: Watch): boolean {
    return this.#all.has(watch) && !watch.isOwedOutcome;
  }

  /** What a watch that was left out of a batch is to be given with its answer. */
  outcomeOf(watch: Watch): Outcome | undefined {
    return watch.isOwedOutcome ? TIMED_OUT : undefined;
  }

  /** Takes word that these watches of a `batch` have run out of time, as so many of its attempts have. Returns the batch to try next. */
  timedOut(batch: Watch[], late: Watch[], timeouts: number): Watch[] {
    for (const watch of late) watch.timeouts = Math.max(timeouts, (watch.timeouts ?? 0) + 1);
    // A fault may be to blame, so one that shows a result stays until it has been told of the trouble.
    const showsResult = ({ digest, hasFailed }: Watch) => digest && digest !== TIMED_OUT.digest && !hasFailed;
    const most = batch.some(showsResult) ? MAX_TIMEOUTS : MAX_TIMEOUTS_WITH_NOTHING_SHOWN;
    const leaving = late.filter((watch) => watch.timeouts! >= most && !showsResult(watch));
    if (leaving.length === batch.length) return batch;
    for (const watch of leaving) this.#all.add(watch);
    if (!this.#trial) void this.#run();
    return batch.filter((watch) => !leaving.includes(watch));
  }

  delete(watch: Watch): void {
    this.#all.delete(watch);
    watch.timeouts = 0;
    if (this.#trial?.watch === watch) this.#trial.controller.abort();
  }

  async #run(): Promise<void> {
    // One that is added again comes round again.
    for (const watch of this.#all) {
      const { signal } = (this.#trial = { watch, controller: new AbortController() }).controller;
      const isStuck = await this.#tryAlone(watch, signal);
      if (signal.aborted) continue;
      if (!isStuck) {
        this.delete(watch);
        this.#onChange();
        continue;
      }
      this.#all.delete(watch);
      // The others might wait as long for each trial before theirs.
      const untold = [...this.#all.add(watch)].filter((other) => this.isOnTrial(other));
      for (const other of untold) other.isOwedOutcome = true;
      if (untold.length > 0) this.#onChange();
      await sleep(PAUSE_MS, signal).catch(() => {});
    }
    this.#trial = undefined;
  }
}
