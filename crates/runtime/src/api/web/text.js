"use strict";
({ encode, prefixWithin, encodingOf, decode }) => {
  const NO_BYTES = new Uint8Array();

  class TextEncoder {
    get encoding() { return "utf-8"; }
    get [Symbol.toStringTag]() { return "TextEncoder"; }

    encode(text = "") { return encode(text); }

    encodeInto(text, target) {
      if (!(target instanceof Uint8Array)) throw new TypeError("encodeInto needs a Uint8Array");
      const part = prefixWithin(`${text}`.slice(0, target.length + 1), target.length), bytes = encode(part);
      target.set(bytes);
      return { read: part.length, written: bytes.length };
    }
  }

  class TextDecoder {
    #encoding; #fatal; #ignoreBOM;
    /** The beginning of a character, from the last part of a stream. */
    #held = NO_BYTES;
    #isAtStart = true;

    constructor(label = "utf-8", options) {
      this.#encoding = encodingOf(label);
      this.#fatal = !!options?.fatal;
      this.#ignoreBOM = !!options?.ignoreBOM;
    }

    get encoding() { return this.#encoding; }
    get fatal() { return this.#fatal; }
    get ignoreBOM() { return this.#ignoreBOM; }
    get [Symbol.toStringTag]() { return "TextDecoder"; }

    decode(bytes = NO_BYTES, options) {
      const hasMore = !!options?.stream, before = this.#held, isAtStart = this.#isAtStart;
      // Most decoders are the top level's, and a write would copy one for each call.
      if (before !== NO_BYTES) {
        this.#held = NO_BYTES;
        this.#isAtStart = true;
      }
      const { 0: text, 1: held } = decode(this.#encoding, before, bytes, this.#fatal, hasMore);
      if (hasMore) {
        this.#held = held;
        this.#isAtStart = isAtStart && !text;
      }
      return isAtStart && !this.#ignoreBOM && text[0] === "\ufeff" ? text.slice(1) : text;
    }
  }

  return { TextEncoder, TextDecoder };
};
