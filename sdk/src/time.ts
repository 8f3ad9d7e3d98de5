/** Rejects as soon as `signal` is aborted, whatever `work` is waiting for. */
export function unlessAborted<T>(work: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

export function sleep(ms: number, signal: AbortSignal | undefined): Promise<unknown> {
  let timer: ReturnType<typeof setTimeout>;
  return unlessAborted(new Promise((wake) => (timer = setTimeout(wake, ms))), signal).finally(() => clearTimeout(timer));
}

/** Resolves when `work` has ended in any way, or after `ms`. */
export function atMost(ms: number, work: Promise<unknown>): Promise<unknown> {
  let timer: ReturnType<typeof setTimeout>;
  return Promise.race([work.catch(() => {}), new Promise((wake) => (timer = setTimeout(wake, ms)))]).finally(() => clearTimeout(timer));
}

/** A longer timer fires at once, or throws. */
export const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Aborts its signal once nothing has arrived for too long. */
export class Silence {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  #timer?: ReturnType<typeof setTimeout>;

  /** Counts from now. */
  allow(ms: number): void {
    this.stop();
    const abort = () => this.#controller.abort(new DOMException("nothing arrived in time", "TimeoutError"));
    if (ms <= 0) abort();
    else this.#timer = setTimeout(abort, Math.min(ms, LONGEST_TIMER_MS));
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
