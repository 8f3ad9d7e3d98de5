/**
 * Functions over shared state.
 *
 * A request reads one causally consistent snapshot, with its own writes on top. Its writes become
 * visible to others all together, or not at all. Values are JSON, and those read are frozen. Ids,
 * members and fields are strings of at most 1,024 bytes. Declare each family at the top level of a
 * module, in the same way on every run.
 */
declare module "hence" {
  /** What a function runs in. It is good for that one call only. */
  export interface ReadContext {
    /** A new unique id that cannot be guessed (a version 7 UUID). */
    uuid(): string;
    /** The request's time in Unix milliseconds, the same in all its calls. */
    now(): number;
  }

  export type Json = null | boolean | number | string | readonly Json[] | { readonly [key: string]: Json | undefined };

  export interface User {
    /** The JWT's `sub`, or the `Hence-User` that came with the app's key. */
    readonly id: string;
    /** All of the JWT's claims. With `Hence-User` there are none. */
    readonly claims: Readonly<Record<string, Json>>;
  }

  export interface QueryContext extends ReadContext {
    /** On whose behalf the request runs. Callees have their caller's. */
    readonly user: User | null;
    /** A value from `hence secret`, as it was when the request began. It throws if there is none. */
    secret(name: string): string;
    /** Runs another exported function in this request: same snapshot, same all-or-nothing writes. */
    call<A, R>(fn: Query<A, R>, args: A, options?: CallOptions): Promise<R>;
  }

  export interface MutationContext extends QueryContext {
    /** The writes of a call that throws are dropped. */
    call<A, R>(fn: Query<A, R> | Mutation<A, R>, args: A, options?: CallOptions): Promise<R>;
    /**
     * A new unique id that cannot be guessed. As a string, it sorts after those of every request whose writes this one sees,
     * and after this request's earlier ones, whatever the clocks say.
     */
    orderedId(): string;
    /**
     * Has the request see every write that was saved over `ms` milliseconds before it began. If its snapshot is older, as during
     * a fault, it runs again once there is a newer one.
     */
    maxLag(ms: number): void;
    /**
     * Has an exported mutation run later, as a request of its own, and gives that job's id. The job is saved with this
     * request's writes or not at all. It sees all that this request saw and wrote, has its `user`, and its own writes apply
     * exactly once. If it throws it is tried again, ten times in all. A request may schedule 1,000, with 64 KiB of arguments each.
     */
    schedule<A>(fn: Mutation<A, unknown>, args: A, options?: ScheduleOptions): string;
    /**
     * Has an HTTP request sent, at least once, and gives that job's id. It throws unless it has an `Idempotency-Key` and
     * `hence allow` has named the origin. It leaves only if this request's writes count, and once every caller would see them.
     * Silence, 408, 429 and 5xx are tried again, ten times in all. `then` runs exactly once, with `args` and the last response.
     */
    send(request: Outgoing): string;
    send(request: Outgoing, then: Mutation<{ response: Incoming }, unknown>): string;
    send<A extends { response: Incoming }>(request: Outgoing, then: Mutation<A, unknown>, args: Omit<A, "response">): string;
    /** Only for the type checker, which then keeps queries from writing. */
    readonly writes: never;
  }

  /** It may take 64 KiB as JSON. */
  export interface Outgoing {
    /** Redirects are not followed. */
    url: string;
    /** Default: POST if there is a body, and GET if not. */
    method?: string;
    body?: string;
    /**
     * They must include `Idempotency-Key`, by which the receiver can drop repeats. Make it from what the request is for, such as an order's id.
     * `{ secret: NAME }` stands for that secret's whole value, which is filled in as the request leaves, and is not stored with it.
     */
    headers: Record<string, string | { secret: string }>;
  }

  export interface Incoming {
    /** 0 if there was no answer. */
    status: number;
    /** Decompressed, and read in the charset that its `Content-Type` names, or else as UTF-8. */
    body: string;
    /** Present if `body` is only the first MiB, or only what came before a fault or the timeout, or has U+FFFD for bytes that are no text. */
    bodyError?: "too_long" | "broken_off" | "not_text";
  }

  export interface ScheduleOptions {
    /** The job's `ctx.now()` is at least this, in Unix milliseconds. Default: it runs as soon as it can. */
    at?: number;
  }

  export interface CallOptions {
    // Off by default, as it costs a trip to another executor. Give it if the callee reads much that is likely to be
    // cached there. That gain was not measured. Hence's journal/busy-callees.md has how such calls fare under load.
    /** Runs the function on the executor that this string maps to, and not here. */
    affinity?: string;
  }

  export interface Query<A, R> {
    /** Only for the type checker. */
    readonly types?: { kind: "query"; args: A; result: R };
  }

  export interface Mutation<A, R> {
    /** Only for the type checker. */
    readonly types?: { kind: "mutation"; args: A; result: R };
  }

  /**
   * Who may call a function from outside: the app's key, a signed-in user, anyone at all, or only
   * `hence call --internal`. The app's own functions always may.
   */
  export type Access = "key" | "user" | "anyone" | "internal";

  /** A schema of zod, Valibot, ArkType or any other library that follows https://standardschema.dev. */
  export interface StandardSchema<Input, Output> {
    readonly "~standard": {
      readonly validate: (value: unknown) => unknown;
      readonly types?: { readonly input: Input; readonly output: Output } | undefined;
    };
  }

  /** The name of an argument, `"$user"` for the user's id, or a name with a value that is computed. */
  export type Guard<A> = (keyof A & string) | "$user" | { name: string; value(args: A, user: User | null): Json };

  export interface QueryOptions<A, Input = A, Who extends Access = Access> {
    /** Default: `"key"`, so no function is open to end users by mistake. */
    access?: Who;
    /** The body gets what this makes of the arguments. If it refuses them, that is an `AppError` with its `issues`. */
    args?: StandardSchema<Input, A>;
  }

  export interface MutationOptions<A, Input = A, Who extends Access = Access> extends QueryOptions<A, Input, Who> {
    // Off by default, as the answer waits for every gateway: barriers' p99 was 22 to 32 ms. Turn it on for a write that
    // nobody may miss, such as a block. The gain is that guarantee, and has no figure. See Hence's
    // journal/links-and-wake-ups.md.
    /** No request that begins after this one is answered misses its writes, in any session. */
    barrier?: boolean;
    /** Also runs it by itself, with `{}`, at most once in each period of so many milliseconds since 1970. Missed periods give one run. */
    every?: number;
    /** The same, at the times that five fields name in UTC: minute, hour, day, month and weekday, as in `"30 4 * * MON"`. */
    cron?: string;
    // Off by default, as mutations that share a value must wait or run again. Turn it on where a write depends on a
    // read, as in claiming a name. The gain is that guarantee, and has no figure. Hence's
    // journal/bugs/slow-guarded-call-starves.md has how such mutations take turns.
    /** Mutations whose guards have the same name and the same value run as if one at a time. */
    guard?: Guard<A>;
  }

  /** A refusal that is meant for the client, which gets `data` in a 422. End users are told nothing of other errors. */
  export class AppError<Data extends Json = Json> extends Error {
    constructor(data: Data);
    readonly data: Data;
  }

  /** A function for users has one, unless the app itself calls it without. */
  type For<Who, Context> = [Who] extends ["user"] ? Context & { readonly user: User } : Context;

  /** A function that returns nothing answers `null`. */
  type Answer<R> = R extends void ? null : R;

  /** A function that only reads. Export it from `index.ts`. */
  export function query<A, R>(body: (ctx: QueryContext, args: A) => R | Promise<R>): Query<A, Answer<R>>;
  export function query<A, R, Input = A, Who extends Access = Access>(
    options: QueryOptions<A, Input, Who>,
    body: (ctx: For<Who, QueryContext>, args: A) => R | Promise<R>,
  ): Query<Input, Answer<R>>;

  /** A function that may write. Its writes apply exactly once, however often it is retried. */
  export function mutation<A, R>(body: (ctx: MutationContext, args: A) => R | Promise<R>): Mutation<A, Answer<R>>;
  export function mutation<A, R, Input = A, Who extends Access = Access>(
    options: MutationOptions<A, Input, Who>,
    body: (ctx: For<Who, MutationContext>, args: A) => R | Promise<R>,
  ): Mutation<Input, Answer<R>>;

  /** The names after `:` and `*` in a route's path. */
  type Parameter<Path extends string> = Path extends `${infer First}/${infer Rest}`
    ? Parameter<First> | Parameter<Rest>
    : Path extends `${":" | "*"}${infer Name}` ? Name : string extends Path ? string : never;

  export interface RouteRequest<Path extends string = string> {
    readonly method: string;
    /** As it was sent, with its percent-encoding. */
    readonly path: string;
    /** All that follows the `?`, as it was sent. */
    readonly search: string;
    readonly params: Readonly<Record<Parameter<Path>, string>>;
    /** If a name is repeated, this has its last value. `new URLSearchParams(search)` has them all. */
    readonly query: Readonly<Record<string, string | undefined>>;
    /** By their names in lower case. */
    readonly headers: Readonly<Record<string, string | undefined>>;
    /** The body exactly as it was sent. Check signatures against this. */
    readonly bytes: Uint8Array<ArrayBuffer>;
    /** The body read as UTF-8, without a byte order mark. */
    readonly text: string;
  }

  export interface RouteResponse {
    /** From 200 to 599. Default: 200, or 204 if there is no body. The route's writes are saved whatever it is. */
    status?: number;
    /** An array gives a line for each item, as `Set-Cookie` needs. */
    headers?: Readonly<Record<string, string | readonly string[] | undefined>>;
    body?: string | ArrayBuffer | ArrayBufferView | null;
  }

  export interface RouteOptions<Who extends Access = Access> {
    /** Has Hence check `Authorization`, as it does for a call. Default: anyone may use the route, which gets that header unread. */
    access?: Who;
  }

  export interface WritingRouteOptions<Path extends string, Who extends Access = Access> extends RouteOptions<Who> {
    /** As for a mutation. */
    barrier?: boolean;
    /** A parameter of the path, `"$user"`, or a name with a value that is computed from the request. */
    guard?: Parameter<Path> | "$user" | { name: string; value(request: RouteRequest<Path>, user: User | null): Json | undefined };
  }

  export interface Route {
    /** Only for the type checker. */
    readonly types?: { kind: "route"; args: never; result: never };
  }

  type RouteBody<Context, Path extends string> = (ctx: Context, request: RouteRequest<Path>) => RouteResponse | void | Promise<RouteResponse | void>;

  interface ReadingRoute {
    <Path extends string>(path: Path, body: RouteBody<QueryContext, Path>): Route;
    <Path extends string, Who extends Access = Access>(path: Path, options: RouteOptions<Who>, body: RouteBody<For<Who, QueryContext>, Path>): Route;
  }

  interface WritingRoute {
    <Path extends string>(path: Path, body: RouteBody<MutationContext, Path>): Route;
    <Path extends string, Who extends Access = Access>(
      path: Path,
      options: WritingRouteOptions<Path, Who>,
      body: RouteBody<For<Who, MutationContext>, Path>,
    ): Route;
  }

  /**
   * Functions that answer plain HTTP requests, such as webhooks and feeds. Export each from `index.ts`. In a path, `:name` matches
   * one part, and a last `*name` all the rest. GET and HEAD are queries, and the other methods are mutations.
   */
  export const route: Readonly<Record<"get" | "head", ReadingRoute> & Record<"post" | "put" | "patch" | "delete" | "options", WritingRoute>>;

  /**
   * A part of an answer that many requests share, such as a post with its counts. Its result is kept, and used
   * again for as long as all that it read is unchanged, so it is never staler than a read. It becomes a part of
   * an answer without being parsed or serialized again.
   *
   * Make it at the top level of a module. The body may read and use other memos, but not write or `ctx.call`.
   * It sees the top level as the deploy left it, whatever its caller changed. A result that used the time or
   * a random number is not kept, nor is an error. Arguments and results are JSON, and results are frozen.
   */
  export function memo<A, R>(body: (ctx: ReadContext, argument: A) => R | Promise<R>): Memo<A, Answer<R>>;
  export interface Memo<A, R> {
    get(ctx: ReadContext, argument: A): Promise<R>;
    /** Answers in the order asked. Whatever the runs miss is fetched together. */
    getMany(ctx: ReadContext, all: readonly A[]): Promise<R[]>;
  }

  /** A stretch of a set or a map, in the order of UTF-8 bytes. */
  export interface Page {
    /** Begins just after this member or field. Default: at the first. */
    after?: string | null;
    /** Default: all the rest. A read that would give more than 250,000 fails the call. */
    limit?: number;
    /** Goes from the last to the first. `after` then goes downwards too: give it the last of the previous page. */
    reverse?: boolean;
  }

  export interface Family {
    /**
     * Makes a key as if it had never been written, with one small write at any size. It wipes all that this request saw,
     * no write that saw it, and a concurrent write either for everyone or for nobody.
     *
     * With `at`, in Unix milliseconds, it gives the key a date instead: a request finds the key empty once its `ctx.now()`
     * has reached that. Another date replaces it, and a plain clear cancels it.
     */
    clear(ctx: MutationContext, id: string, options?: { at: number }): void;
  }

  export interface FamilyOptions {
    /** Gives the family `retire`. Its `clear` can then only give dates. */
    retirable?: boolean;
  }

  export interface Retirable {
    /** Empties a key for good. Every other write to it is dropped, whether it comes earlier or later. Its id stays on disk. */
    retire(ctx: MutationContext, id: string): void;
  }

  /** One value for each id. Of concurrent writes, the last wins. */
  export function register<T>(name: string, options: { retirable: true }): RegisterFamily<T> & Retirable;
  export function register<T>(name: string, options?: FamilyOptions): RegisterFamily<T>;
  export interface RegisterFamily<T> extends Family {
    get(ctx: ReadContext, id: string): Promise<T | undefined>;
    getMany(ctx: ReadContext, ids: readonly string[]): Promise<(T | undefined)[]>;
    put(ctx: MutationContext, id: string, value: T): void;
    delete(ctx: MutationContext, id: string): void;
  }

  /** Which earlier writes a set's `remove` or a `versions` `put` overrules. */
  export interface OverruleOptions {
    // Off by default, as a client with no token could then remove nothing. It costs 8 bytes a write, and 8 for each
    // reference in the token. Turn it on where a delayed request must not undo what its user never saw. That gain has
    // no figure. See Hence's journal/what-a-function-is-promised.md.
    /**
     * Only those that the client's session token had seen, and this request's own. A request with no
     * token has seen none. Default: all in the request's snapshot, which may be far newer than the token.
     */
    onlySeen?: boolean;
  }

  /** Concurrent puts are all kept, until a put whose snapshot holds them. */
  export function versions<T>(name: string, options: { retirable: true }): VersionsFamily<T> & Retirable;
  export function versions<T>(name: string, options?: FamilyOptions): VersionsFamily<T>;
  export interface VersionsFamily<T> extends Family {
    get(ctx: ReadContext, id: string): Promise<T[]>;
    put(ctx: MutationContext, id: string, value: T, options?: OverruleOptions): void;
  }

  /** A sum, from 0, exact to nine decimal places. */
  export function counter(name: string, options: { retirable: true }): CounterFamily & Retirable;
  export function counter(name: string, options?: FamilyOptions): CounterFamily;
  export interface CounterFamily extends Family {
    get(ctx: ReadContext, id: string): Promise<number>;
    getMany(ctx: ReadContext, ids: readonly string[]): Promise<number[]>;
    add(ctx: MutationContext, id: string, amount: number): void;
  }

  /** The highest number so far. */
  export function max(name: string, options: { retirable: true }): MaxFamily & Retirable;
  export function max(name: string, options?: FamilyOptions): MaxFamily;
  export interface MaxFamily extends Family {
    get(ctx: ReadContext, id: string): Promise<number | undefined>;
    getMany(ctx: ReadContext, ids: readonly string[]): Promise<(number | undefined)[]>;
    raise(ctx: MutationContext, id: string, to: number): void;
  }

  /** A set of strings. An add wins over a remove whose snapshot does not hold it. */
  export function set(name: string, options: { retirable: true }): SetFamily & Retirable;
  export function set(name: string, options?: FamilyOptions): SetFamily;
  export interface SetFamily extends Family {
    has(ctx: ReadContext, id: string, member: string): Promise<boolean>;
    /** Whether each of these sets has the one member. */
    hasMany(ctx: ReadContext, ids: readonly string[], member: string): Promise<boolean[]>;
    size(ctx: ReadContext, id: string): Promise<number>;
    members(ctx: ReadContext, id: string, page?: Page): Promise<string[]>;
    add(ctx: MutationContext, id: string, member: string): void;
    remove(ctx: MutationContext, id: string, member: string, options?: OverruleOptions): void;
  }

  /** Fields with values. Of concurrent writes to one field, the last wins. */
  export function map<T>(name: string, options: { retirable: true }): MapFamily<T> & Retirable;
  export function map<T>(name: string, options?: FamilyOptions): MapFamily<T>;
  export interface MapFamily<T> extends Family {
    get(ctx: ReadContext, id: string, field: string): Promise<T | undefined>;
    entries(ctx: ReadContext, id: string, page?: Page): Promise<[field: string, value: T][]>;
    put(ctx: MutationContext, id: string, field: string, value: T): void;
    delete(ctx: MutationContext, id: string, field: string): void;
  }

  /** These sort in this order: `null`, `false`, `true`, numbers, and strings by their UTF-8 bytes. */
  export type IndexPart = null | boolean | number | string;

  /** One place where an index lists a record. With the record's id and field, it may take about 1,000 bytes. */
  export interface IndexEntry {
    /** The list that it is in, such as a tag. */
    in: string;
    /** Its place in that list, compared part by part. Records that tie come in the order of their ids. */
    by?: IndexPart | readonly IndexPart[];
  }

  export interface IndexPage {
    /** The `next` of the previous page. */
    after?: string | null;
    /** Default: all the rest. */
    limit?: number;
    /** Goes from the last to the first. The bounds below mean the same in both directions. */
    reverse?: boolean;
    /** A string that the first part of `by` must begin with, or an array that its first parts must equal. */
    prefix?: string | readonly IndexPart[];
    /** Leaves out the entries whose `by` is lower. */
    from?: IndexPart | readonly IndexPart[];
    /** Leaves out the entries whose `by` is this or higher. */
    to?: IndexPart | readonly IndexPart[];
  }

  export interface Index<Item> {
    /** Just what a scan of this request's view would give. `next` is `null` at the end. While the index is being built it throws, and the call is then tried again unless you catch that. */
    page(ctx: ReadContext, list: string, options?: IndexPage): Promise<{ items: Item[]; next: string | null }>;
  }

  /**
   * Lists a family's records by what is in them. Make it at the top level of a module. The function gives up to 256 entries for a record,
   * and must depend only on its arguments and on constants. If it throws, so does the put. A deploy builds an index that is new or has changed.
   */
  export function index<T>(
    name: string,
    records: RegisterFamily<T>,
    entries: (value: T, id: string) => readonly IndexEntry[],
  ): Index<{ id: string; value: T }>;
  export function index<T>(
    name: string,
    records: MapFamily<T>,
    entries: (value: T, id: string, field: string) => readonly IndexEntry[],
  ): Index<{ id: string; field: string; value: T }>;

  /**
   * Keeps a stream of a register's changes, which a server reads with `client.changes(name)`. Make it at the top level of a module.
   * A deploy begins it with every record that the register has. Each of its `shards`, by default one, can have a reader of its own.
   */
  export function changes<T>(name: string, records: RegisterFamily<T>, options?: { shards?: number }): void;

  export interface MergeOptions<T> {
    /** The field that entries are compared by. Default: they are compared themselves, as numbers or as strings. */
    by?: T extends object ? keyof T & string : never;
    /** More entries to merge in, in any order: for example, those of a feed of another family. */
    with?: readonly T[];
    /** For the next page, the last entry, unchanged. A number or a string leaves only entries that rank strictly lower. */
    below?: T | number | string | null;
    // Off by default, as it slows a merge of few feeds and takes memory. Turn it on for merges of fifty or more: it took
    // about a sixth off those of a hundred. See Hence's journal/fan-out-or-merge.md.
    /** Has caches keep the top of each ordered feed in one dense table, for merges of many. It changes no result. */
    dense?: boolean;
  }

  // `keep` is off by default, as it destroys older entries for good. It bounds a feed's size, so give it where only the
  // newest are read. That gain was not measured. See Hence's journal/what-a-deploy-may-change.md.
  /** Entries in one order that respects causes. With `keep`, all but that many of the newest may be dropped. */
  export function feed<T>(name: string, options: FeedOptions & { retirable: true }): FeedFamily<T> & Retirable;
  export function feed<T>(name: string, options?: FeedOptions): FeedFamily<T>;
  export interface FeedOptions extends FamilyOptions {
    /** How many entries each id keeps. Without it, all of them. */
    keep?: number;
    /** Keeps the greatest entries, as `mergeNewest` ranks them with no `by`, in whatever order they are appended. */
    ordered?: boolean;
  }
  export interface FeedFamily<T> extends Family {
    /** Newest first, or in an ordered feed greatest first. Without `limit`, all of them. */
    newest(ctx: ReadContext, id: string, limit?: number): Promise<T[]>;
    /**
     * The greatest `limit` distinct entries of these feeds, greatest first. It is for ordered feeds, or feeds whose entries grow,
     * such as times or ids that begin with one: each is read from its newest entry until one is too low to count.
     * A feed with nothing new costs one lookup.
     */
    mergeNewest(ctx: ReadContext, ids: readonly string[], limit: number, options?: MergeOptions<T>): Promise<T[]>;
    size(ctx: ReadContext, id: string): Promise<number>;
    append(ctx: MutationContext, id: string, entry: T): void;
    /** Appends one entry to many feeds. It is sent and saved only once. */
    appendMany(ctx: MutationContext, ids: readonly string[], entry: T): void;
  }
}

/** Its lines go to `hence logs` and `hence dev`. */
declare var console: Console;
interface Console {
  log(...values: unknown[]): void;
  info(...values: unknown[]): void;
  warn(...values: unknown[]): void;
  error(...values: unknown[]): void;
  debug(...values: unknown[]): void;
  trace(...values: unknown[]): void;
  table(...values: unknown[]): void;
  assert(holds?: unknown, ...values: unknown[]): void;
}
