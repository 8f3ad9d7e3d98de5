/** A call that did not return. `applied` says what became of a mutation's writes. */
export class HenceError extends Error {
  override name = "HenceError";
  /** The gateway's id for the attempt that failed. `hence logs APP --with ID` shows its lines. */
  requestId?: string;

  constructor(
    message: string,
    /** The gateway's code, such as `function_error`; `unreachable` if none answered. */
    readonly code: string,
    /** The HTTP status, or 0 if there was no answer. */
    readonly status: number,
    /** If `unknown`, call again with `idempotencyKey` to find out. */
    readonly applied: "no" | "unknown",
    readonly idempotencyKey: string,
    /** What the function gave an `AppError`, or `{ issues }` if its schema refused the arguments. */
    readonly data?: unknown,
  ) {
    super(message);
  }
}

/** Runs the app's own code. What that throws is reported as an event listener's error is, and stops nothing else. */
export function report(listener: () => void): void {
  try {
    listener();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
