"use strict";
/**
 * The parts of an index that wait for reads. A register's records all have the field "". Only a stream of changes has `shards`.
 *
 * @typedef {{ name: string, family: string, isMap: boolean, shards: number, source: any, entries: any, records: any, marks: any }} Parts
 * @typedef {Parts & { number: number }} Index
 * @typedef {[id: string, field: string | null, after?: string | null, onlyIndex?: string]} Key
 * @typedef {{ family: string, keys: Key[], settled?: number, follows?: number, page?: number }} Sweep As in `hence_jobs::sweeps`.
 * @typedef {[id: string, hasLines: boolean, after: string | null]} Unbuilt
 * @param {Record<string, (...values: any[]) => any>} natives
 */
({
  snapshotOf, markOf, notBuilt, writesSoFar, membersAt, valuesAt, textOf, plan, within, atHand, gives, cursor,
  linesOf, file, listed, startOf, sweepLater, sweepBusy, sweepIfNew, followDate, mayRaceBuilds,
}) => {
  const MAX_BATCH = 1024, BUILD_FIELDS = 512, KEYS_A_SWEEP = 25, OLD_BUILD_FENCE_MS = 30_000;
  /** The most lines that a write's own sweep takes, and that any other does. */
  const OWN_PAGE = 64, PAGE = 1024;
  /** The `settled` of a sweep that is no write's own, and need not wait. */
  const NOT_A_WRITES = 1;
  /** Of the values in a stream's batch, unless it has only one. */
  const MAX_BATCH_CHARACTERS = 3_000_000;
  /** A batch fetches so many values at once, so that it finds them too large before they have filled a cache. */
  const FIRST_VALUES = 8, MOST_VALUES = 128;
  /** Of a batch's members, which its reader sends back in one body. It may spell a character that is not ASCII in six bytes. */
  const MAX_MEMBERS_BYTES = 4_000_000, TOO_LARGE = "the batch is too large: give a lower limit";
  /** @type {Index[]} */
  const indexes = [];

  /** They are read under the call's first `writes`. @type {(index: Index, ctx: unknown, writes: number, ids: string[], fields: string[]) => Promise<unknown[]>} */
  const valuesOf = ({ isMap, number }, ctx, writes, ids, fields) =>
    isMap ? Promise.all(ids.map((id, at) => valuesAt(ctx, number, writes, id, fields[at]))) : valuesAt(ctx, number, writes, ids);

  /** @type {(index: Index, ctx: unknown) => Promise<boolean>} */
  const isBuilt = async ({ marks, number }, ctx) => (await marks.get(ctx, markOf(number))) % 2 === 0;

  /**
   * Does as `atHand` does, but waits for reads.
   * @type {(index: Index, ctx: unknown, group: string, members: string[], low: unknown, high: unknown, wanted: number, writes: number) => Promise<unknown[]>}
   */
  const fetchItems = async (index, ctx, group, members, low, high, wanted, writes) => {
    const [ids, fields] = within(members, low, high), values = await valuesOf(index, ctx, writes, ids, fields), found = [];
    for (let at = 0; at < ids.length && wanted > 0; at++) {
      const id = ids[at], field = fields[at], value = values[at], isGiven = gives(index.number, id, field, value, group, members[at]);
      found.push(!isGiven ? null : index.isMap ? { id, field, value } : { id, value });
      if (isGiven) wanted--;
    }
    return found;
  };

  /** Like any read, it sees only the writes from before it began. @type {(index: Index, ctx: unknown, group: string, options: unknown) => Promise<unknown>} */
  const page = async (index, ctx, group, options) => {
    const { number, marks } = index, items = [];
    let [after, limit, reverse, low, high] = plan(group, options), last = "";
    const writes = writesSoFar(ctx);
    // One more than the page shows whether another follows.
    let batch = Math.min(limit + 1, MAX_BATCH), next = membersAt(ctx, number, writes, group, { after, limit: batch, reverse });
    if ((await marks.get(ctx, markOf(number))) % 2 !== 0) notBuilt(ctx, number);
    for (;;) {
      const members = await next, wanted = /** @type {number} */ (limit + 1 - items.length);
      const found =
        atHand(ctx, number, group, members, low, high, wanted, writes) ?? await fetchItems(index, ctx, group, members, low, high, wanted, writes);
      for (let at = 0; at < found.length; at++) {
        if (found[at] === null) continue;
        if (items.length === limit) return { items, next: cursor(last) };
        items.push(found[at]);
        last = members[at];
      }
      if (found.length < batch) return { items, next: null };
      [after, batch] = [members[batch - 1], Math.min(2 * batch, MAX_BATCH)];
      next = membersAt(ctx, number, writes, group, { after, limit: batch, reverse });
    }
  };

  /** @type {(name: string, shard: number) => Index} */
  const streamOf = (name, shard) => {
    const stream = indexes.find((it) => it.name === name && it.shards);
    if (!stream) throw new Error(`the app has no stream of changes named ${JSON.stringify(name)}`);
    if (!Number.isInteger(shard) || shard < 0 || shard >= stream.shards) throw new RangeError(`the shards of "${name}" are 0 to ${stream.shards - 1}`);
    return stream;
  };

  /** Removes the dead entries of one field, or with `null` of any. @type {(index: Index, ctx: unknown, sweep: Sweep, key: Key) => Promise<void>} */
  const sweepIndex = async (index, ctx, { family, settled, page }, [id, field, after]) => {
    const isOwn = !settled && !after, limit = Math.min(page ?? PAGE, isOwn ? OWN_PAGE : PAGE), start = field === null ? undefined : startOf(field);
    /** @type {string[]} */
    const lines = (await index.records.members(ctx, id, { after: after ?? start, limit })).filter((/** @type {string} */ it) => it.startsWith(start ?? ""));
    if (isOwn && lines.length === limit) return sweepBusy(ctx, index.number, [id, field, null, index.name]);
    const parts = lines.map((line) => listed(line, id)), fields = [...new Set(parts.map(([field]) => field))];
    const values = await valuesOf(index, ctx, 0, fields.map(() => id), fields);
    // A record that the function refuses keeps its entries until it is mended. An index with one is not built.
    const live = new Set(fields.flatMap((field, at) => linesOf(index.number, id, field, values[at]) ?? lines.filter((it) => it.startsWith(startOf(field)))));
    const dead = [...lines.keys()].filter((at) => !live.has(lines[at]));
    if (isOwn && live.size > 0 && dead.length > 8 + 2 * live.size) return sweepBusy(ctx, index.number, [id, field, null, index.name]);
    for (const at of dead) {
      index.entries.remove(ctx, parts[at][1], parts[at][2]);
      index.records.remove(ctx, id, lines[at]);
    }
    if (dead.length < lines.length) sweepIfNew(ctx, index.number, [id, field, null, index.name]);
    if (lines.length === limit) sweepLater(ctx, { family, keys: [[id, field, lines.at(-1), index.name]], settled: NOT_A_WRITES, page });
  };

  /**
   * Gives a stream what no put has: a record that has gone, or one with a date, which may have been renewed after a reader found it expired.
   * Without a line the stream has never given the record, or already has its deletion.
   * @type {(stream: Index, ctx: unknown, id: string, state: Promise<{ isGone: boolean, isDated: boolean } | undefined>) => Promise<void>}
   */
  const sweepStream = async ({ number, records }, ctx, id, state) => {
    const [lines, { isGone, isDated } = {}] = await Promise.all([records.members(ctx, id), state]);
    if (lines.length > 0 && (isGone || isDated)) file(ctx, number, id, "", null);
    if (isGone) for (const line of lines) records.remove(ctx, id, line);
  };

  /** @type {(ofFamily: Index[], ctx: unknown, sweep: Sweep, key: Key) => Promise<unknown>} */
  const sweepKey = async (ofFamily, ctx, sweep, key) => {
    const [id, field, after, onlyIndex] = key, chosen = ofFamily.filter((it) => it.name === (onlyIndex ?? it.name));
    const look = async (/** @type {Index} */ { number }) =>
      ({ isGone: (await textOf(ctx, number, id)) === undefined, isDated: followDate(ctx, number, id, sweep.follows) });
    const state = chosen.length > 0 && field === null && !after ? look(chosen[0]) : Promise.resolve(undefined);
    return Promise.all([state, ...chosen.map((it) => (it.shards ? sweepStream(it, ctx, id, state) : sweepIndex(it, ctx, sweep, key)))]);
  };

  /** Adds the entries of some keys, or of up to `limit` more fields of each. Gives the fields that each has had.
   * @type {(index: Index, ctx: unknown, keys: Unbuilt[], limit: number) => Promise<string[][]>} */
  const fileAll = async ({ isMap, source, number, shards }, ctx, keys, limit) => {
    if (!isMap) {
      const values = await (shards ? Promise.all(keys.map(([id]) => textOf(ctx, number, id))) : source.getMany(ctx, keys.map(([id]) => id)));
      return keys.map(([id, hasLines], at) => {
        // A stream then has its deletions as soon as it is built.
        file(ctx, number, id, "", shards && hasLines ? null : values[at]);
        return values[at] === undefined ? [] : [""];
      });
    }
    return Promise.all(keys.map(async ([id, , after]) => {
      /** @type {[string, unknown][]} */
      const found = await source.entries(ctx, id, { after, limit });
      for (const [field, value] of found) file(ctx, number, id, field, value);
      return found.map(([field]) => field);
    }));
  };

  return {
    add: (/** @type {Parts} */ parts) => {
      const index = { ...parts, number: indexes.length };
      indexes.push(index);
      return { page: (/** @type {unknown} */ ctx, /** @type {string} */ group, /** @type {unknown} */ options) => page(index, ctx, group, options) };
    },
    /** @type {(ctx: unknown, sweep: Sweep) => Promise<void>} */
    sweep: async (ctx, sweep) => {
      const snapshot = snapshotOf(ctx) / 1000, ofFamily = indexes.filter((index) => index.family === sweep.family);
      if (snapshot < (sweep.settled ?? 0)) return sweepLater(ctx, sweep);
      // A build's call at level 1 may add entries with no sweep of its own. It is fenced, so one more sweep finds them.
      const racing = !sweep.settled && mayRaceBuilds(ctx) ? ofFamily : [];
      const [built] = await Promise.all([Promise.all(racing.map((it) => isBuilt(it, ctx))), ...sweep.keys.map((key) => sweepKey(ofFamily, ctx, sweep, key))]);
      if (built.includes(false)) sweepLater(ctx, { ...sweep, settled: Math.ceil(snapshot) + OLD_BUILD_FENCE_MS });
    },
    /**
     * Gives JSON. It passes over a record that the stream's build has yet to give a line, as its deletion would not follow it.
     * @type {(ctx: unknown, args: { name: string, shard: number, after: string | null, limit: number }) => Promise<string>}
     */
    read: async (ctx, { name, shard, after, limit }) => {
      const stream = streamOf(name, shard), { number, entries, records, shards } = stream, built = isBuilt(stream, ctx);
      const items = /** @type {string[]} */ ([]), members = /** @type {string[]} */ ([]);
      for (let characters = 0, hasMore = true, part = FIRST_VALUES; hasMore && members.length < limit; part = Math.min(4 * part, MOST_VALUES)) {
        const wanted = Math.min(limit - members.length, part), found = await entries.members(ctx, String(shard), { after, limit: wanted });
        /** @type {string[]} */
        const ids = within(found)[0];
        const texts = await Promise.all(ids.map((id) => textOf(ctx, number, id)));
        const lines = (await built) ? null : await Promise.all(ids.map((id) => records.members(ctx, id)));
        texts.forEach((text, at) => {
          if (text !== undefined && lines?.[at].length === 0) return;
          characters += text?.length ?? 0;
          if (characters > MAX_BATCH_CHARACTERS && items.length > 0) throw new RangeError(TOO_LARGE);
          items.push(`{"id":${JSON.stringify(ids[at])}${text === undefined ? "" : `,"value":${text}`}}`);
          members.push(found[at]);
        });
        [after, hasMore] = [found.at(-1), found.length === wanted];
      }
      const spelt = JSON.stringify(members), isNear = 6 * spelt.length > MAX_MEMBERS_BYTES;
      if (isNear && spelt.length + 5 * spelt.replace(/[ -~]+/g, "").length > MAX_MEMBERS_BYTES) throw new RangeError(TOO_LARGE);
      return `{"items":[${items.join()}],"version":${snapshotOf(ctx)},"members":${spelt},"shards":${shards}}`;
    },
    /** It must be sent with just the token that `read` gave. @type {(ctx: unknown, args: { name: string, shard: number, members: string[] }) => void} */
    done: (ctx, { name, shard, members }) => {
      const { entries } = streamOf(name, shard);
      for (const member of members) entries.remove(ctx, String(shard), member, { onlySeen: true });
    },
    /**
     * Gives the keys that are left to do. Each record that it adds has a sweep, since a write that it has not seen may have been swept already.
     * @type {(ctx: unknown, args: { name: string, keys: Unbuilt[], fields?: number }) => Promise<Unbuilt[]>}
     */
    build: async (ctx, { name, keys, fields = BUILD_FIELDS }) => {
      const index = indexes.find((it) => it.name === name);
      if (!index) throw new Error(`the app no longer has an index "${name}"`);
      const limit = Math.ceil(fields / keys.length), filed = await fileAll(index, ctx, keys, limit);
      const left = /** @type {Unbuilt[]} */ ([]), swept = /** @type {Key[]} */ ([]);
      keys.forEach(([id, hasLines, after], at) => {
        const isFirst = after === null, isLast = !index.isMap || filed[at].length < limit, isWhole = isFirst && isLast;
        if (!isLast) left.push([id, hasLines, filed[at][limit - 1]]);
        if (isFirst) followDate(ctx, index.number, id, 0);
        if ((isFirst && hasLines) || (isWhole && filed[at].length > 0)) swept.push([id, null, null, name]);
        else if (!isWhole) for (const field of filed[at]) swept.push([id, field, null, name]);
      });
      for (let at = 0; at < swept.length; at += KEYS_A_SWEEP) {
        sweepLater(ctx, { family: index.family, keys: swept.slice(at, at + KEYS_A_SWEEP), settled: NOT_A_WRITES });
      }
      return left;
    },
  };
};
