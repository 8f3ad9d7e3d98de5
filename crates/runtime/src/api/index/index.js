"use strict";
/**
 * The parts of an index that wait for reads. A register's records all have the field "". Only a stream of changes has `shards`.
 *
 * @typedef {{ name: string, family: string, isMap: boolean, shards: number, source: any, entries: any, records: any, marks: any }} Parts
 * @typedef {Parts & { number: number }} Index
 * @typedef {[id: string, field: string | null, after?: string | null, onlyIndex?: string]} Key
 * @typedef {[id: string, hasLines: boolean, after: string | null]} Unbuilt
 * @param {Record<string, (...values: any[]) => any>} natives
 */
({ snapshotOf, markOf, plan, within, atHand, gives, cursor, file, listed, isLive, startOf, dateRead, sweepLater }) => {
  const MAX_BATCH = 1024, SWEEP_PAGE = 64, BUILD_FIELDS = 512, KEYS_A_SWEEP = 25, BUILD_FENCE_MS = 30_000;
  /** The `settled` of a sweep that follows its keys' build, and so need not run again. */
  const NO_RACE = 1;
  /** @type {Index[]} */
  const indexes = [];

  /** @type {(index: Index, ctx: unknown, ids: string[], fields: string[]) => Promise<unknown[]>} */
  const valuesOf = ({ isMap, source }, ctx, ids, fields) =>
    isMap ? Promise.all(ids.map((id, at) => source.get(ctx, id, fields[at]))) : source.getMany(ctx, ids);

  /**
   * Does as `atHand` does, but waits for reads.
   * @type {(index: Index, ctx: unknown, group: string, members: string[], low: unknown, high: unknown, wanted: number) => Promise<unknown[]>}
   */
  const fetchItems = async (index, ctx, group, members, low, high, wanted) => {
    const [ids, fields] = within(members, low, high), values = await valuesOf(index, ctx, ids, fields), found = [];
    for (let at = 0; at < ids.length && wanted > 0; at++) {
      const id = ids[at], field = fields[at], value = values[at], isGiven = gives(index.number, id, field, value, group, members[at]);
      found.push(!isGiven ? null : index.isMap ? { id, field, value } : { id, value });
      if (isGiven) wanted--;
    }
    return found;
  };

  /** @type {(index: Index, ctx: unknown, group: string, options: unknown) => Promise<unknown>} */
  const page = async (index, ctx, group, options) => {
    const { number, entries, marks } = index, items = [];
    let [after, limit, reverse, low, high] = plan(group, options), last = "";
    // One more than the page shows whether another follows.
    let batch = Math.min(limit + 1, MAX_BATCH), next = entries.members(ctx, group, { after, limit: batch, reverse });
    if ((await marks.get(ctx, markOf(number))) % 2 !== 0) throw new Error(`the index "${index.name}" is not built yet: see \`hence indexes\``);
    for (;;) {
      const members = await next, wanted = /** @type {number} */ (limit + 1 - items.length);
      const found = atHand(ctx, number, group, members, low, high, wanted) ?? await fetchItems(index, ctx, group, members, low, high, wanted);
      for (let at = 0; at < found.length; at++) {
        if (found[at] === null) continue;
        if (items.length === limit) return { items, next: cursor(last) };
        items.push(found[at]);
        last = members[at];
      }
      if (found.length < batch) return { items, next: null };
      [after, batch] = [members[batch - 1], Math.min(2 * batch, MAX_BATCH)];
      next = entries.members(ctx, group, { after, limit: batch, reverse });
    }
  };

  /**
   * Gives a stream what no put has: a record that has gone, or one with a date, which may have been renewed after a reader found it expired.
   * Without `lines` the stream has never had the record, or already has its deletion.
   * @type {(stream: Index, ctx: unknown, id: string, lines: string[], isGone: boolean, isDated: boolean) => void}
   */
  const noteChange = ({ number, records }, ctx, id, lines, isGone, isDated) => {
    if (lines.length > 0 && (isGone || isDated)) file(ctx, number, id, "", null);
    if (isGone) for (const line of lines) records.remove(ctx, id, line);
  };

  /** @type {(name: string, shard: number) => Index} */
  const streamOf = (name, shard) => {
    const stream = indexes.find((it) => it.name === name && it.shards);
    if (!stream) throw new Error(`the app has no stream of changes named ${JSON.stringify(name)}`);
    if (!Number.isInteger(shard) || shard < 0 || shard >= stream.shards) throw new RangeError(`the shards of "${name}" are 0 to ${stream.shards - 1}`);
    return stream;
  };

  /** Removes the dead entries of one field, or with `null` of any. @type {(index: Index, ctx: unknown, key: Key) => Promise<void>} */
  const sweepKey = async (index, ctx, [id, field, after]) => {
    const start = field === null ? undefined : startOf(field);
    const page = await index.records.members(ctx, id, { after: after ?? start, limit: SWEEP_PAGE });
    /** @type {string[]} */
    const lines = page.filter((/** @type {string} */ line) => line.startsWith(start ?? ""));
    const parts = lines.map((line) => listed(line, id)), fields = parts.map(([field]) => field);
    const values = await valuesOf(index, ctx, fields.map(() => id), fields);
    // This may be the sweep of the key's date, on a snapshot in which the key could still be renewed.
    const [isEarly, lapse] = dateRead(ctx, index.number, id) ?? [];
    if (isEarly) return sweepLater(ctx, index.family, [[id, field, after ?? null, index.name]], lapse);
    if (index.shards) return noteChange(index, ctx, id, lines, values[0] === undefined, lapse !== undefined);
    parts.forEach(([field, group, member], at) => {
      if (isLive(index.number, id, field, values[at], group, member)) return;
      index.entries.remove(ctx, group, member);
      index.records.remove(ctx, id, lines[at]);
    });
    if (lines.length === SWEEP_PAGE) sweepLater(ctx, index.family, [[id, field, lines.at(-1), index.name]]);
  };

  /** @type {(index: Index, ctx: unknown) => Promise<boolean>} */
  const isBuilt = async ({ marks, number }, ctx) => (await marks.get(ctx, markOf(number))) % 2 === 0;

  /** Adds the entries of some keys, or of their next fields. Gives the field to go on after, for each that may have more.
   * @type {(index: Index, ctx: unknown, keys: Unbuilt[]) => Promise<(string | undefined)[]>} */
  const fileAll = async ({ isMap, source, number }, ctx, keys) => {
    if (!isMap) {
      const values = await source.getMany(ctx, keys.map(([id]) => id));
      for (let at = 0; at < keys.length; at++) file(ctx, number, keys[at][0], "", values[at]);
      return [];
    }
    const limit = Math.ceil(BUILD_FIELDS / keys.length);
    return Promise.all(keys.map(async ([id, , after]) => {
      /** @type {[string, unknown][]} */
      const found = await source.entries(ctx, id, { after, limit });
      for (const [field, value] of found) file(ctx, number, id, field, value);
      return found[limit - 1]?.[0];
    }));
  };

  return {
    add: (/** @type {Parts} */ parts) => {
      const index = { ...parts, number: indexes.length };
      indexes.push(index);
      return { page: (/** @type {unknown} */ ctx, /** @type {string} */ group, /** @type {unknown} */ options) => page(index, ctx, group, options) };
    },
    /**
     * A call of a build may have read a record before the write that is being swept, and add its entries after this sweep. It is fenced, so
     * one more sweep finds those, on a snapshot that has reached `settled`.
     * @type {(ctx: any, args: { family: string, keys: Key[], settled?: number }) => Promise<void>}
     */
    sweep: async (ctx, { family, keys, settled }) => {
      const snapshot = snapshotOf(ctx) / 1000, ofFamily = indexes.filter((index) => index.family === family);
      if (settled && snapshot < settled) return sweepLater(ctx, family, keys, ctx.now() + 1000, settled);
      const sweepIndex = (/** @type {Index} */ index) => keys.filter((key) => (key[3] ?? index.name) === index.name).map((key) => sweepKey(index, ctx, key));
      const [built] = await Promise.all([Promise.all(ofFamily.map((index) => isBuilt(index, ctx))), ...ofFamily.flatMap(sweepIndex)]);
      const fence = Math.ceil(snapshot) + BUILD_FENCE_MS;
      if (!settled && built.includes(false)) sweepLater(ctx, family, keys, fence + 1000, fence);
    },
    /** @type {(ctx: unknown, args: { name: string, shard: number, after: string | null, limit: number }) => Promise<unknown>} */
    read: async (ctx, { name, shard, after, limit }) => {
      const { entries, source, shards } = streamOf(name, shard);
      const members = await entries.members(ctx, String(shard), { after, limit }), [ids] = within(members);
      /** @type {unknown[]} */
      const values = await source.getMany(ctx, ids);
      return { items: values.map((value, at) => ({ id: ids[at], value })), version: snapshotOf(ctx), members, shards };
    },
    /** It must be sent with just the token that `read` gave. @type {(ctx: unknown, args: { name: string, shard: number, members: string[] }) => void} */
    done: (ctx, { name, shard, members }) => {
      const { entries } = streamOf(name, shard);
      for (const member of members) entries.remove(ctx, String(shard), member, { onlySeen: true });
    },
    /** Gives the keys that are left to do. @type {(ctx: unknown, args: { name: string, keys: Unbuilt[] }) => Promise<Unbuilt[]>} */
    build: async (ctx, { name, keys }) => {
      const index = indexes.find((it) => it.name === name);
      if (!index) throw new Error(`the app no longer has an index "${name}"`);
      const [ends, isOvertaken] = await Promise.all([fileAll(index, ctx, keys), isBuilt(index, ctx)]);
      const left = /** @type {Unbuilt[]} */ ([]), stale = [];
      for (let at = 0; at < keys.length; at++) {
        const [id, hasLines] = keys[at], after = ends[at], date = dateRead(ctx, index.number, id);
        if (after !== undefined) left.push([id, hasLines, after]);
        else if (hasLines || isOvertaken) stale.push([id, null]);
        if (after === undefined && date) sweepLater(ctx, index.family, [[id, null]], date[1]);
      }
      for (let at = 0; at < stale.length; at += KEYS_A_SWEEP) sweepLater(ctx, index.family, stale.slice(at, at + KEYS_A_SWEEP), undefined, NO_RACE);
      return left;
    },
  };
};
