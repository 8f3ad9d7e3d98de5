"use strict";
/**
 * Describes a function with all that it can reach, so that a change to a helper or a table is a change to its index.
 *
 * A description has two parts. The first is what properties and closures lead to, and deploys have stored its hash, so its form is fixed.
 * The second is what they hide: weak collections, modules that have yet to run, and what the app has added to built-in objects.
 * @param {{ captured(value: unknown): unknown[], codeOf(module?: string): string }} natives
 */
({ captured, codeOf }) => {
  /** The objects that the platform puts on the global one, beside its functions. */
  const NAMESPACES = ["Math", "JSON", "Reflect", "Atomics", "crypto", "subtle", "performance"];
  /** No function may depend on these, which the platform makes as an app might. */
  const PASSED_OVER = new Set(/** @type {unknown[]} */ (["console", "getRandomValues"]));
  /** Built-in properties that hold no function of their own name. */
  const STANDARD = /^(length|name|message|prototype|constructor|globalThis|undefined|NaN|Infinity|trimLeft|trimRight|toGMTString|keys)$/;
  const CONSTANT = /^(E|PI|LN2|LN10|LOG2E|LOG10E|SQRT2|SQRT1_2|EPSILON|(MAX|MIN)_(VALUE|SAFE_INTEGER)|\w+_INFINITY|BYTES_PER_ELEMENT|\w+_ERR)$/;
  /** The engine may use these though no code names them. */
  const IMPLICIT = ["toString", "valueOf", "toJSON", "join", "next", "return", "exec", "flags"];

  const isObject = (/** @type {unknown} */ it) => Object(it) === it;
  const sourceOf = (/** @type {unknown} */ it) => (typeof it === "function" ? Function.prototype.toString.call(it) : "");
  const isNative = (/** @type {unknown} */ it) => /\{\s*\[native code\]\s*\}$/.test(sourceOf(it).slice(-40));
  const wordsOf = (/** @type {string} */ text) => new Set(text.match(/[\p{ID_Continue}$]+/gu));
  const isPlatforms = (/** @type {any} */ it) =>
    typeof it === "function" && (isNative(it) ? captured(it).length === 0 : /^(hence\?|node_modules\/\()/.test(it.fileName));

  /** The properties of built-in objects, the global one included, that the app has set. @type {[key: string | symbol, value: unknown, isGlobal: boolean][]} */
  const additions = [];
  const builtIns = new Set([globalThis, ...[[], "", new Map(), new Set()].map((it) => Object.getPrototypeOf(it[Symbol.iterator]()))]);
  /** The built-in functions of each name. Their sources are alike. @type {Map<string, Map<unknown, string>>} */
  const namesakes = new Map();
  for (const holder of builtIns) {
    builtIns.add(Object.getPrototypeOf(holder) ?? holder);
    for (const key of Reflect.ownKeys(holder).filter((it) => !PASSED_OVER.has(it))) {
      const { value, get, writable } = Object.getOwnPropertyDescriptor(holder, key) ?? {}, held = get ?? value;
      const isStandard = typeof key === "symbol" || STANDARD.test(key);
      if (typeof key === "string" && isNative(value) && value.name === key) {
        const place = typeof holder === "function" ? holder.name : `${Object.prototype.toString.call(holder)} ${Object.getOwnPropertyDescriptor(holder, "constructor")?.value?.name}`;
        namesakes.set(key, (namesakes.get(key) ?? new Map()).set(value, place));
      }
      if (isObject(value) && (key === "prototype" || NAMESPACES.includes(String(key)))) builtIns.add(value);
      else if (isPlatforms(held) && (get || isStandard || held.name === key || !isNative(held))) builtIns.add(held);
      else if (typeof held === "function") additions.push([key, held, holder === globalThis]);
      else if (!isStandard && (writable || (holder !== Symbol && !CONSTANT.test(key)))) additions.push([key, held, holder === globalThis]);
    }
  }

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

  /** What a value holds behind its methods, given the objects that could be a weak collection's keys. @type {(value: any, keys: any[]) => unknown[]} */
  const insideOf = (value, keys) => {
    for (const type of /** @type {any[]} */ ([Map, Set])) {
      if (is(value, type, "size") && value.forEach !== type.prototype.forEach) return [...type.prototype.entries.call(value)].flat();
    }
    if (is(value, WeakMap, "has")) return keys.filter(WeakMap.prototype.has, value).flatMap((key) => [key, WeakMap.prototype.get.call(value, key)]);
    if (is(value, WeakSet, "has")) return keys.filter(WeakSet.prototype.has, value);
    if (typeof value === "function") {
      const alike = isNative(value) && namesakes.get(value.name);
      return alike && alike.size > 1 && alike.has(value) ? [alike.get(value)] : [];
    }
    if (is(value, DataView, "byteLength")) return [value.buffer, value.byteOffset, value.byteLength];
    return [Number, Boolean, BigInt].filter((type) => is(value, type, "valueOf")).map((type) => Reflect.apply(type.prototype.valueOf, value, []));
  };

  return (/** @type {unknown} */ root) => {
    /** @type {Map<unknown, number>} */
    const numbers = new Map([[globalThis, 0]]);
    /** @type {any[]} */
    const queue = [];
    /** The names that the code could look up, the globals that it names outright, and the modules that it could run. */
    const mentioned = new Set(IMPLICIT), named = new Set(), lateModules = new Set();
    /** What the first part spells ambiguously or leaves out, each after its place in the walk. @type {[place: number, value: unknown][]} */
    const blurred = [], symbols = new Map();
    let place = 0;
    const name = (/** @type {unknown} */ value) => {
      place++;
      if (value === globalThis) mentioned.add("globalThis");
      if (Object.is(value, -0)) blurred.push([place, "-0"]);
      if (typeof value === "symbol") {
        const alike = symbols.get(value.description) ?? [];
        symbols.set(value.description, alike.includes(value) ? alike : [...alike, value]);
        if (alike.length > 0 && alike[0] !== value) blurred.push([place, symbols.get(value.description).indexOf(value)]);
      }
      if (typeof value === "string") mentioned.add(value);
      if (!isObject(value)) return `${typeof value} ${JSON.stringify(String(value))}`;
      if (!numbers.has(value)) numbers.set(value, queue.push(value));
      return `#${numbers.get(value)}`;
    };
    let lines = [name(root)], walked = 0;

    const readCode = (/** @type {string} */ source) => {
      // A name in quotes need not be a word.
      for (const [key] of additions) if (typeof key === "string" && /[^\p{ID_Continue}$]/u.test(key) && source.includes(key)) mentioned.add(key);
      for (const word of wordsOf(source)) {
        const global = Object.getOwnPropertyDescriptor(globalThis, word);
        mentioned.add(word);
        if (!global?.enumerable) continue;
        lines.push(name(global.value), name(global.get));
        named.add(word);
      }
      // The bundler's loaders. What an ES module imports is not known here, so the whole bundle stands for it.
      for (const [, loader, module] of source.matchAll(/\b__(script|require)\(("(?:[^"\\]|\\.)*")\)/g)) {
        lateModules.add(loader === "script" ? JSON.parse(module) : undefined);
      }
    };
    const walk = () => {
      while (walked < queue.length) {
        const value = queue[walked++], [source, held] = [sourceOf(value), captured(value)];
        lines.push(source, ...held.map(name));
        if (isNative(value) && held.length === 0) continue;
        const parent = Object.getPrototypeOf(value), maker = parent && Object.getOwnPropertyDescriptor(parent, "constructor")?.value;
        lines.push(isNative(maker) ? maker.name : name(parent));
        readCode(source);
        if (is(value, Map, "size") || is(value, Set, "size")) value.forEach((/** @type {unknown[]} */ ...[it, key]) => lines.push(name(key), name(it)));
        else if (is(value, RegExp, "global")) lines.push(value.source, value.flags);
        else if (is(value, Date, "getTime")) lines.push(`${value.getTime()}`);
        else if (is(value, ArrayBuffer, "byteLength")) lines.push(new Uint8Array(value).join());
        for (const key of Reflect.ownKeys(value)) {
          const { value: own, get, set } = Object.getOwnPropertyDescriptor(value, key) ?? {};
          lines.push(name(key), name(get ?? own));
          if (set && !isPlatforms(set)) blurred.push([place, set]);
        }
      }
    };
    walk();
    const plain = lines, told = new Set(), taken = new Set(), sizes = new Map();
    lines = [];
    /** Gives whether it is news. */
    const tell = (/** @type {string} */ line) => told.size < told.add(line).size && lines.push(line) > 0;
    // Each of these may lead to more of the others.
    for (let before = -1; before < lines.length || blurred.length > 0; walk()) {
      before = lines.length;
      for (const [at, value] of blurred.splice(0)) tell(`${at} is ${name(value)}`);
      for (const module of lateModules) if (tell(codeOf(module)) && module) readCode(codeOf(module));
      for (const addition of additions) {
        const [key, value, isGlobal] = addition;
        // Code that holds the global object can compute any name. Polyfills keep random ones under `__`, and behind `toString`.
        const mayBeComputed = isGlobal && mentioned.has("globalThis") && !String(key).startsWith("__");
        const isUsed = (typeof key === "symbol" ? !isGlobal : mentioned.has(key) || mayBeComputed) && value !== Function.prototype.toString;
        if (isUsed && !(isGlobal && named.has(key)) && !taken.has(addition)) {
          taken.add(addition);
          tell(`${name(key)}: ${name(value)}`);
        }
      }
      const known = [...numbers.keys()], keys = [...new Set([...known, ...builtIns])];
      for (const value of known) {
        const inside = insideOf(value, keys);
        if (inside.length <= (sizes.get(value) ?? 0)) continue;
        sizes.set(value, inside.length);
        tell(`${name(value)} has ${inside.map(name).join()}`);
      }
    }
    return [plain, lines].map((it) => it.join("\n").toWellFormed());
  };
};
