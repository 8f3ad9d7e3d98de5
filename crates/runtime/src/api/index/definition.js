"use strict";
/**
 * Describes a function with all that its properties and closures lead to. Deploys have stored the hash of that, so its form is fixed.
 * @param {{ captured(value: unknown): unknown[] }} natives
 */
({ captured }) => {
  const isObject = (/** @type {unknown} */ it) => Object(it) === it;
  const sourceOf = (/** @type {unknown} */ it) => (typeof it === "function" ? Function.prototype.toString.call(it) : "");
  const isNative = (/** @type {unknown} */ it) => /\{\s*\[native code\]\s*\}$/.test(sourceOf(it).slice(-40));

  /** Whether it has a class's insides, which a `member` needs. A subclass's prototype does not. @type {(value: any, type: any, member: string) => boolean} */
  const is = (value, type, member) => {
    if (!(value instanceof type)) return false;
    try {
      const { get, value: method } = Object.getOwnPropertyDescriptor(type.prototype, member) ?? {};
      (get ?? method).call(value);
      return true;
    } catch {
      return false;
    }
  };

  /** A module that has yet to run has exports that cannot be read. @type {(value: any, key: string | symbol) => PropertyDescriptor | undefined} */
  const descriptorOf = (value, key) => {
    try {
      return Object.getOwnPropertyDescriptor(value, key);
    } catch {
      return undefined;
    }
  };

  return (/** @type {unknown} */ root) => {
    /** @type {Map<unknown, number>} */
    const numbers = new Map([[globalThis, 0]]);
    /** @type {any[]} */
    const queue = [];
    const name = (/** @type {unknown} */ value) => {
      if (!isObject(value)) return `${typeof value} ${JSON.stringify(String(value))}`;
      if (!numbers.has(value)) numbers.set(value, queue.push(value));
      return `#${numbers.get(value)}`;
    };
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
      if (is(value, Map, "size") || is(value, Set, "size")) value.forEach((/** @type {unknown[]} */ ...[it, key]) => lines.push(name(key), name(it)));
      else if (is(value, RegExp, "global")) lines.push(value.source, value.flags);
      else if (is(value, Date, "getTime")) lines.push(`${value.getTime()}`);
      else if (is(value, ArrayBuffer, "byteLength")) lines.push(new Uint8Array(value).join());
      for (const key of Reflect.ownKeys(value)) {
        const { value: own, get } = descriptorOf(value, key) ?? {};
        lines.push(name(key), name(get ?? own));
      }
    }
    return lines.join("\n").toWellFormed();
  };
};
