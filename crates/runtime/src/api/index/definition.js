"use strict";
/**
 * Describes a function with all that it can reach, so that a change to a helper or a table is a change to its index.
 * @param {{ captured(value: unknown): unknown[] }} natives
 */
({ captured }) => (/** @type {unknown} */ root) => {
  /** @type {Map<unknown, number>} */
  const numbers = new Map([[globalThis, 0]]);
  /** @type {any[]} */
  const queue = [];
  const name = (/** @type {unknown} */ value) => {
    if (Object(value) !== value) return `${typeof value} ${JSON.stringify(String(value))}`;
    if (!numbers.has(value)) numbers.set(value, queue.push(value));
    return `#${numbers.get(value)}`;
  };
  const sourceOf = (/** @type {unknown} */ it) => (typeof it === "function" ? Function.prototype.toString.call(it) : "");
  const isNative = (/** @type {unknown} */ it) => /\{\s*\[native code\]\s*\}$/.test(sourceOf(it).slice(-40));
  const lines = [name(root)];
  for (const value of queue) {
    const [source, held] = [sourceOf(value), captured(value)];
    lines.push(source, ...held.map(name));
    if (isNative(value) && held.length === 0) continue;
    const parent = Object.getPrototypeOf(value), maker = parent && Object.getOwnPropertyDescriptor(parent, "constructor")?.value;
    lines.push(isNative(maker) ? maker.name : name(parent));
    for (const word of new Set(source.match(/[\p{ID_Continue}$]+/gu))) {
      const global = Object.getOwnPropertyDescriptor(globalThis, word);
      if (global?.enumerable) lines.push(name(global.value), name(global.get));
    }
    if (value instanceof Map || value instanceof Set) value.forEach((it, key) => lines.push(name(key), name(it)));
    else if (value instanceof RegExp) lines.push(value.source, value.flags);
    else if (value instanceof Date) lines.push(`${value.getTime()}`);
    else if (value instanceof ArrayBuffer) lines.push(new Uint8Array(value).join());
    for (const key of Reflect.ownKeys(value)) {
      const { value: own, get } = Object.getOwnPropertyDescriptor(value, key) ?? {};
      lines.push(name(key), name(get ?? own));
    }
  }
  return lines.join("\n").toWellFormed();
};
