"use strict";
/**
 * The parts of an index that wait for reads. A register's records all have the field "". Only a stream of changes has `shards`.
 *
 * @typedef {{ name: string, family: string, isMap: boolean, shards: number, source: any, entries: any, records: any, marks: any }} Parts
 * @typedef {Parts & { number: number }} Index
 * @typedef {[id: string, field: string | null, after?: string | null, onlyIndex?: string]} Key
 * @param {Record<string, (...values: any[]) => any>} natives
 */
({ snapshotOf, markOf, plan, within, atHand, gives, cursor, file, listed, isLive, startOf, dateRead, sweepLater }) => {
  const MAX_BATCH = 1024, SWEEP_PAGE = 64, BUILD_FIELDS = 512;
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
    const [mark] = await Promise.all([marks.get(ctx, markOf(number)), next]);
    if (mark % 2 !== 0) throw new Error(`the index "${index.name}" is not built yet: see \`hence indexes\``);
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

  /** Adds the entries of a key, or of its next fields. Gives the field to go on after, if there may be more. */
  const buildKey = async (/** @type {Index} */ index, /** @type {unknown} */ ctx, /** @type {[string, string | null]} */ [id, after], /** @type {number} */ limit) => {
    /** @type {[string, unknown][]} */
    const found = index.isMap ? await index.source.entries(ctx, id, { after, limit }) : [["", await index.source.get(ctx, id)]];
    for (const [field, value] of found) file(ctx, index.number, id, field, value);
    const [, lapse] = dateRead(ctx, index.number, id) ?? [];
    if (index.isMap && found.length === limit) return { again: true, after: found[limit - 1][0] };
    if (lapse) sweepLater(ctx, index.family, [[id, null]], lapse);
    return { again: false, after };
  };

  return {
    add: (/** @type {Parts} */ parts) => {
      const index = { ...parts, number: indexes.length };
      indexes.push(index);
      return { page: (/** @type {unknown} */ ctx, /** @type {string} */ group, /** @type {unknown} */ options) => page(index, ctx, group, options) };
    },
    /** @type {(ctx: unknown, args: { family: string, keys: Key[] }) => Promise<void>} */
    sweep: async (ctx, { family, keys }) => {
      const sweepIndex = (/** @type {Index} */ index) => keys.filter((key) => (key[3] ?? index.name) === index.name).map((key) => sweepKey(index, ctx, key));
      await Promise.all(indexes.filter((index) => index.family === family).flatMap(sweepIndex));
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
    /** Gives the keys that are left to do. @type {(ctx: unknown, args: { name: string, keys: [string, string | null][] }) => Promise<unknown>} */
    build: async (ctx, { name, keys }) => {
      const index = indexes.find((it) => it.name === name);
      if (!index) throw new Error(`the app no longer has an index "${name}"`);
      const ends = await Promise.all(keys.map((key) => buildKey(index, ctx, key, Math.ceil(BUILD_FIELDS / keys.length))));
      // A concurrent write's own sweep may miss the entries that are added here.
      const done = keys.filter((_, at) => !ends[at].again).map(([id]) => [id, null]);
      for (let at = 0; at < done.length; at += 25) sweepLater(ctx, index.family, done.slice(at, at + 25));
      return keys.flatMap(([id], at) => (ends[at].again ? [[id, ends[at].after]] : []));
    },
  };
};
