/**
 * What a page shows: one snapshot's results, with the patches of pending mutations on top.
 *
 * Invariant: a mutation's effect is shown exactly once, by its patch or by results that hold its write. Results that
 * arrive while its call is out may or may not hold the write, so they are not shown. Any that arrive after it has
 * returned do hold it, so they take the patch's place.
 */
import { HenceError, report } from "./error.js";
import { TOO_MANY, type Watches } from "./watches.js";

/** Mutations that follow each other closely keep results back for about this long, and then wait a limited time for one answer. */
const MAX_HOLD_MS = 500;

/** Both are absent until the first answer. If gateways cannot be reached, the last `data` stays beside the `error`. */
export interface QueryState<Data = unknown> {
  readonly data?: Data;
  readonly error?: HenceError;
}

export type Update = (name: string, change: (data: never, args: never) => unknown) => void;
type Patch = (update: Update) => void;

/** The parts of a client that only this module uses. */
export interface Connection {
  watches: Watches;
  /** Finds out who is signed in. What it returns makes a call as that user, or fails if the user has changed. */
  asCurrentUser(): Promise<(name: string, args: string) => Promise<unknown>>;
}

interface Query {
  name: string;
  args: string;
  listeners: Set<() => void>;
  /** Present once it is watched. */
  stop?: () => void;
  /** From the last answer, which may be held back. */
  latest: QueryState;
  /** From the last answer that was not. */
  settled: QueryState;
  /** That, with the patches. */
  shown: QueryState;
}

interface Mutation {
  /** It is `new` until its user is known. */
  stage: "new" | "queued" | "sent" | "saved";
  patch?: Patch;
}

export const NO_ANSWER: QueryState<never> = Object.freeze({});
const NO_ROOM: QueryState<never> = Object.freeze({ error: new HenceError(TOO_MANY, "too_many_watches", 0, "no", "") });

export class LiveResults {
  readonly #connection: Connection;
  readonly #queries = new Map<string, Query>();
  #mutations: Mutation[] = [];
  #lastInLine: Promise<unknown> = Promise.resolve();
  #heldSince?: number;
  #isReviewDue = false;
  /** No result is shown while nobody can tell whose the page is. */
  #isHidden = false;

  constructor(connection: Connection) {
    this.#connection = connection;
    connection.watches.observe({
      answered: () => {
        this.#hide(false);
        this.#settle();
      },
      userChanged: () => this.#forgetUser(),
      userUnknown: () => this.#hide(true),
    });
  }

  /** `args` is JSON. It gives the same object until that changes. */
  get(name: string, args: string): QueryState {
    return this.#queries.get(`${name} ${args}`)?.shown ?? NO_ANSWER;
  }

  /** Watches a query until the function that this returns is called. Equal queries share one watch. */
  subscribe(name: string, args: string, listener: () => void): () => void {
    const key = `${name} ${args}`;
    const query = this.#queries.get(key) ?? { name, args, listeners: new Set(), latest: NO_ANSWER, settled: NO_ANSWER, shown: NO_ANSWER };
    this.#queries.set(key, query);
    query.listeners.add(listener);
    this.#review();
    return () => {
      query.listeners.delete(listener);
      this.#review();
    };
  }

  /**
   * Stops the queries that have no listener, and then starts the new ones, once a render's effects have all run. One
   * component often takes a query over from another, and a page's old and new queries together may be too many.
   */
  #review(): void {
    if (this.#isReviewDue) return;
    this.#isReviewDue = true;
    queueMicrotask(() => {
      this.#isReviewDue = false;
      for (const [key, query] of this.#queries) {
        if (query.listeners.size > 0) continue;
        this.#queries.delete(key);
        query.stop?.();
      }
      for (const query of this.#queries.values()) if (!query.stop) this.#watch(query);
      this.#show();
    });
  }

  /** Shows the patch at once, and sends the mutation when all earlier ones have ended. */
  mutate(name: string, args: string, patch?: Patch): Promise<unknown> {
    const mutation: Mutation = { stage: "new", patch };
    this.#mutations.push(mutation);
    this.#show();
    const earlier = this.#lastInLine;
    const result = this.#send(mutation, name, args, earlier);
    this.#lastInLine = Promise.allSettled([earlier, result]).then(() => this.#letResultsThrough());
    return result;
  }

  async #send(mutation: Mutation, name: string, args: string, earlier: Promise<unknown>): Promise<unknown> {
    try {
      const call = await this.#connection.asCurrentUser();
      mutation.stage = "queued";
      await earlier;
      mutation.stage = "sent";
      if (mutation.patch) this.#heldSince ??= performance.now();
      const result = await call(name, args);
      mutation.stage = "saved";
      return result;
    } catch (error) {
      this.#mutations = this.#mutations.filter((other) => other !== mutation);
      this.#show();
      throw error;
    }
  }

  async #letResultsThrough(): Promise<void> {
    const { watches } = this.#connection;
    watches.catchUp();
    if (this.#queries.size === 0) this.#settle();
    else if (performance.now() - (this.#heldSince ?? Infinity) > MAX_HOLD_MS) await watches.letAnswerThrough();
  }

  /** One that there is no room for shows that as its error, until there is. */
  #watch(query: Query): void {
    const { watches } = this.#connection;
    if (watches.isFull) return void (query.settled = query.latest = NO_ROOM);
    query.settled = query.latest = NO_ANSWER;
    const onResult = (data: unknown) => (query.latest = { data: freeze(data) });
    const onError = (error: HenceError) => (query.latest = { error });
    // This is no snapshot's result, so the patches stay.
    const onTrouble = (error: HenceError) => {
      // With no token, nobody can tell whether the user whose results these are has signed out.
      if (error.code === "no_token") this.#forgetResults();
      query.settled = { ...query.settled, error };
      this.#isHidden = false;
      this.#show();
    };
    query.stop = watches.add({ name: query.name, args: query.args, onResult, onError, onTrouble });
  }

  #settle(): void {
    if (this.#mutations.some(({ stage, patch }) => stage === "sent" && patch)) return;
    this.#heldSince = undefined;
    this.#mutations = this.#mutations.filter(({ stage }) => stage !== "saved");
    for (const query of this.#queries.values()) query.settled = query.latest;
    this.#show();
  }

  #forgetUser(): void {
    for (const mutation of this.#mutations) if (mutation.stage !== "new") mutation.patch = undefined;
    for (const query of this.#queries.values()) if (query.stop) query.settled = query.latest = NO_ANSWER;
    this.#show();
  }

  #forgetResults(): void {
    for (const query of this.#queries.values()) {
      query.latest = query.stop ? NO_ANSWER : query.latest;
      if (query.settled.data !== undefined) query.settled = NO_ANSWER;
    }
  }

  #hide(isHidden: boolean): void {
    if (isHidden === this.#isHidden) return;
    this.#isHidden = isHidden;
    this.#show();
  }

  #show(): void {
    const states = new Map(Array.from(this.#queries.values(), (query) => [query, this.#isHidden ? NO_ANSWER : query.settled]));
    const update: Update = (name, change) => {
      for (const [query, state] of states) {
        if (query.name !== name || state.data === undefined) continue;
        const data = change(state.data as never, JSON.parse(query.args) as never);
        if (data !== state.data) states.set(query, { ...state, data });
      }
    };
    for (const { patch } of this.#mutations) report(() => patch?.(update));
    const changed = [...states].filter(([query, state]) => query.shown !== state);
    for (const [query, state] of changed) query.shown = state;
    for (const [query] of changed) for (const listener of query.listeners) listener();
  }
}

/** A patch runs many times on the same result, so it must not change it in place. */
function freeze<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(freeze);
  return value;
}
