"use strict";
({ classOf }) => {
  const ERRORS = { __proto__: null, EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
  const BOXES = { __proto__: null, Boolean, Number, String, BigInt };

  function refuse(what) {
    throw new DOMException(`${what} could not be cloned`, "DataCloneError");
  }

  const define = (object, key, value, enumerable) =>
    Object.defineProperty(object, key, { value, enumerable, writable: true, configurable: true });

  /** A copy that as yet holds nothing which could lead back to it. */
  function shellOf(value, kind, copies) {
    switch (kind) {
      case "Object": return {};
      case "Array": return [];
      case "Map": return new Map();
      case "Set": return new Set();
      case "Date": return new Date(value);
      case "RegExp": return new RegExp(value);
      case "Error": return new (ERRORS[value.name] ?? Error)();
      case "DOMException": return new DOMException(value.message, value.name);
      case "ArrayBuffer": {
        if (value.detached) refuse("a detached ArrayBuffer");
        const copy = new ArrayBuffer(value.byteLength, value.resizable ? value : undefined);
        new Uint8Array(copy).set(new Uint8Array(value));
        return copy;
      }
    }
    if (kind in BOXES) return Object(BOXES[kind].prototype.valueOf.call(value));
    const length = kind === "DataView" ? value.byteLength : value.length;
    if (!ArrayBuffer.isView(value)) refuse(`a ${kind}`);
    return new globalThis[kind](clone(value.buffer, copies), value.byteOffset, length);
  }

  function clone(value, copies) {
    if (typeof value === "function" || typeof value === "symbol") refuse(`a ${typeof value}`);
    if (typeof value !== "object" || value === null) return value;
    const known = copies.get(value);
    if (known) return known;

    const kind = classOf(value), tag = kind === "Object" && value[Symbol.toStringTag];
    // A key never changes.
    if (tag === "CryptoKey") return value;
    if (tag === "URL" || tag === "URLSearchParams") refuse(`a ${tag}`);
    const copy = shellOf(value, kind, copies);
    copies.set(value, copy);

    if (kind === "Object" || kind === "Array") {
      for (const key of Object.keys(value)) {
        if (key === "__proto__") define(copy, key, clone(value[key], copies), true);
        else copy[key] = clone(value[key], copies);
      }
      if (kind === "Array") copy.length = value.length;
    } else if (kind === "Map") {
      for (const [key, entry] of [...value]) copy.set(clone(key, copies), clone(entry, copies));
    } else if (kind === "Set") {
      for (const member of [...value]) copy.add(clone(member, copies));
    } else if (kind === "Error") {
      if (Object.hasOwn(value, "message")) define(copy, "message", `${value.message}`, false);
      if (Object.hasOwn(value, "cause")) define(copy, "cause", clone(value.cause, copies), false);
      define(copy, "stack", value.stack, false);
    }
    return copy;
  }

  function structuredClone(value, options) {
    const moved = [...(options?.transfer ?? [])];
    const canMove = (it) => it instanceof ArrayBuffer && !it.detached;
    if (!moved.every(canMove) || new Set(moved).size < moved.length) refuse("what is to be transferred");
    const copy = clone(value, new Map());
    for (const buffer of moved) buffer.transfer(0);
    return copy;
  }

  return { structuredClone };
};
