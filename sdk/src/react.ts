import { useCallback, useInsertionEffect, useRef, useState, useSyncExternalStore } from "react";
import { type Arguments, type Client, connectionOf, encode, type Result } from "./client.js";
import { LiveResults, NO_ANSWER, type QueryState } from "./live.js";
import { refuseUnknown } from "./options.js";

export type { QueryState };

/** Give this in place of a query's arguments while they are not known. The query then does not run. */
export const skip: unique symbol = Symbol("skip");

type Names<App, Shape> = string extends keyof App
  ? string
  : { [Name in keyof App & string]: Required<App[Name]> extends { types: Shape } ? Name : never }[keyof App & string];
type Queries<App> = Names<App, { kind: "query" }> & keyof App;
type Mutations<App> = Names<App, { kind: "mutation" }> & keyof App;
type Lists<App> = Names<App, { kind: "query"; result: Page }> & keyof App;
type Given<F, Or = never> = undefined extends Arguments<F> ? [args?: Arguments<F> | Or] : [args: Arguments<F> | Or];
type Page = { items: readonly unknown[]; next: unknown };

/** The results that the page is showing. */
export interface Local<App> {
  /** Replaces the result of each query of that name. `change` returns a new value, and may run many times. */
  update<Name extends Queries<App>>(
    name: Name,
    change: (data: Result<App[Name]>, args: Arguments<App[Name]>) => Result<App[Name]>,
  ): void;
}

export interface MutationOptions<App, Args> {
  /** Shows what the mutation will do, until results hold its write or it has failed. */
  optimistic?: (local: Local<App>, args: Args) => void;
}

export interface Pages<Data> extends QueryState<Data> {
  /** Whether `loadMore` has been called, and its items have not come yet. */
  readonly isLoadingMore: boolean;
  /** It is absent while items are loading, and at the end of the list. */
  readonly loadMore?: () => void;
}

/**
 * Makes React hooks with the types of the client's app. Call it once, outside any component.
 *
 * ```ts
 * export const { useQuery, usePages, useMutation } = createHooks(new Client<typeof app>({ app: "chat", gateways }));
 * ```
 */
export function createHooks<App>(client: Client<App>) {
  const live = new LiveResults(connectionOf(client));

  function useLive(name: string, given: unknown): QueryState {
    const args = given === skip ? undefined : encode(given);
    const subscribe = useCallback((listener: () => void) => (args ? live.subscribe(name, args, listener) : () => {}), [name, args]);
    return useSyncExternalStore(subscribe, () => (args ? live.get(name, args) : NO_ANSWER), () => NO_ANSWER);
  }

  /** A query's latest result. All the results of one render are true of one snapshot. */
  function useQuery<Name extends Queries<App>>(name: Name, ...[args]: Given<App[Name], typeof skip>) {
    return useLive(name, args) as QueryState<Result<App[Name]>>;
  }

  /**
   * A live list that grows by `size` items at a time. The query takes a `limit` and returns `{ items, next }`, as an
   * index's `page` does. One run reads the whole list, so no item is missed or repeated when others move.
   */
  function usePages<Name extends Lists<App>>(
    name: Name,
    args: Omit<Arguments<App[Name]>, "limit"> | typeof skip,
    size = 20,
  ): Pages<Result<App[Name]>> {
    if (!Number.isInteger(size) || size < 1) throw new RangeError("a page's size must be a whole number above 0");
    const list = args === skip ? "" : `${name} ${size} ${encode(args)}`;
    const [grown, setGrown] = useState({ list, limit: size });
    if (grown.list !== list) setGrown({ list, limit: size });
    const limit = grown.list === list ? grown.limit : size;
    const wanted = useLive(name, args === skip ? skip : { ...args, limit });
    const lacksMore = wanted.data === undefined && limit > size;
    const shorter = useLive(name, args === skip || !lacksMore ? skip : { ...args, limit: limit - size });
    const hasMore = ((wanted.data as Page | undefined)?.next ?? null) !== null;
    return {
      data: (wanted.data ?? shorter.data) as Result<App[Name]> | undefined,
      error: wanted.error,
      isLoadingMore: lacksMore && !wanted.error,
      loadMore: hasMore ? () => setGrown({ list, limit: limit + size }) : undefined,
    };
  }

  /** A function that calls a mutation. Mutations are sent one at a time, in order, so each sees those before it. */
  function useMutation<Name extends Mutations<App>>(name: Name, options: MutationOptions<App, Arguments<App[Name]>> = {}) {
    refuseUnknown(options, { optimistic: true });
    const latest = useRef(options);
    useInsertionEffect(() => void (latest.current = options));
    return useCallback(
      (...[args]: Given<App[Name]>) => {
        const [{ optimistic }, json] = [latest.current, encode(args)];
        const result = live.mutate(name, json, optimistic && ((update) => optimistic({ update }, JSON.parse(json))));
        return result as Promise<Result<App[Name]>>;
      },
      [name],
    );
  }

  return { useQuery, usePages, useMutation };
}
