"use strict";
/**
 * The parts of an index that wait for reads. A register's records all have the field "".
 *
 * @typedef {{ name: string, family: string, isMap: boolean, source: any, entries: any, records: any, marks: any }} Parts
 * @typedef {Parts & { number: number }} Index
 * @typedef {[id: string, field: string | null, after?: string | null, onlyIndex?: string]} Key
 * @param {Record<string, (...values: any[]) => any>} natives
 */
({ markOf, plan, within, atHand, gives, cursor, file, listed, isLive, startOf, dateRead, sweepLater }) => {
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
      const members = await next, wanted = limit + 1 - items.length;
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

  /** Removes the dead entries of one field, or with `null` of any. @type {(index: Index, ctx: unknown, key: Key) => Promise<void>} */
  const sweepKey = async (index, ctx, [id, field, after]) => {
    const start = field === null ? undefined : startOf(field);
    const page = await index.records.members(ctx, id, { after: after ?? start, limit: SWEEP_PAGE });
    /** @type {string[]} */
    const lines = page.filter((/** @type {string} */ line) => line.startsWith(start ?? ""));
    const parts = lines.map((line) => listed(line, id)), fields = parts.map(([field]) => field);
    const values = await valuesOf(index, ctx, fields.map(() => id), fields);
    // A key that has only just expired may yet be renewed by a request that began in time.
    const [hasExpired, lapse] = dateRead(ctx, index.number, id) ?? [];
    if (hasExpired) return sweepLater(ctx, index.family, [[id, field, after ?? null, index.name]], lapse);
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
    const [hasExpired, lapse] = dateRead(ctx, index.number, id) ?? [];
    if (hasExpired) return { again: true, after };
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
