/** Results that have lacked something for so long are let through ahead of calls. */
const STARVED_AFTER_MS = 250;
/** A call is held for three times as long as the watches last took to be answered, within these bounds. */
const MIN_HOLD_MS = 1000;
const MAX_HOLD_MS = 15_000;
/** An answer that a join has overtaken is dropped, unless so many in a row have been, over so long a time. */
const MAX_OVERTAKEN_BY_JOINS = 2;
const MAX_OVERTAKEN_BY_JOINS_MS = 1000;

/** How long a client's watches have gone without a result that they need, and what may be done to let one through. */
export class Starvation {
  #since?: number;
  #hasDropped = false;
  #joins?: { count: number; since: number };
  #answerMs = 0;

  /** Whether the results lack a new watch, or something that the session has written, read or joined. */
  get isStale(): boolean {
    return this.#since !== undefined;
  }

  get isStarved(): boolean {
    return this.#hasDropped || this.#staleMs > STARVED_AFTER_MS;
  }

  get holdMs(): number {
    return Math.min(MAX_HOLD_MS, Math.max(MIN_HOLD_MS, 3 * this.#answerMs));
  }

  get #staleMs(): number {
    return performance.now() - (this.#since ?? Infinity);
  }

  begin(): void {
    this.#since ??= performance.now();
  }

  end(): void {
    [this.#since, this.#hasDropped, this.#joins] = [undefined, false, undefined];
  }

  answeredIn(ms: number): void {
    this.#answerMs = ms;
  }

  dropped(): void {
    this.begin();
    this.#hasDropped = true;
  }

  /** Counts an answer that was asked for before a join. Unlike a call, a join cannot be held to let one through. */
  excusesJoin(): boolean {
    const joins = (this.#joins ??= { count: 0, since: performance.now() });
    return joins.count++ >= MAX_OVERTAKEN_BY_JOINS && performance.now() - joins.since >= MAX_OVERTAKEN_BY_JOINS_MS;
  }

  /** True once for each `ms` that it has lasted. */
  hasLasted(ms: number): boolean {
    if (this.#staleMs <= ms) return false;
    this.#since = performance.now();
    return true;
  }
}
