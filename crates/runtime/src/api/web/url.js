"use strict";
({ canParse, parse, change, parseQuery, printQuery }) => {
  const PARTS = ["href", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash", "origin"];
  const SEARCH = PARTS.indexOf("search");

  const text = (value) => `${value}`.toWellFormed();
  const pairsOf = (query) => parseQuery(query[0] === "?" ? query.slice(1) : query);

  function partsOf(input, base) {
    const parts = parse(input, base);
    if (!parts) throw Object.assign(new TypeError("Invalid URL"), { code: "ERR_INVALID_URL", input: `${input}` });
    return parts;
  }

  /** It goes by place, as the list may be replaced meanwhile. A generator would end at a `break`. */
  class Walk {
    #pairs; #pick; #at = 0;

    constructor(pairs, pick) {
      this.#pairs = pairs;
      this.#pick = pick;
    }

    next() {
      const pairs = this.#pairs(), done = this.#at >= pairs.length;
      return { value: done ? undefined : this.#pick(pairs[this.#at++]), done };
    }
    [Symbol.iterator]() { return this; }
    get [Symbol.toStringTag]() { return "URLSearchParams Iterator"; }
  }
  Object.setPrototypeOf(Walk.prototype, Object.getPrototypeOf(Object.getPrototypeOf([].values())));

  /** Makes some parameters those of a URL. */
  let attach;

  class URLSearchParams {
    /** @type {string[][]} */
    #pairs;
    /** @type {(() => void) | undefined} */
    #onChange;

    static {
      attach = (params, query, onChange) => {
        params.#pairs = pairsOf(query);
        params.#onChange = onChange;
      };
    }

    constructor(init) {
      if (Object(init) !== init) {
        this.#pairs = init === undefined ? [] : pairsOf(`${init}`);
        return;
      }
      this.#pairs = Array.from(init[Symbol.iterator] ? init : Object.entries(init), (pair) => {
        const both = Object(pair) === pair ? [...pair] : [];
        if (both.length !== 2) throw new TypeError("each pair must be a name and a value");
        return both.map(text);
      });
    }

    get size() { return this.#pairs.length; }
    get [Symbol.toStringTag]() { return "URLSearchParams"; }

    #matcher(name, value) {
      name = text(name);
      value = value === undefined ? value : text(value);
      return (pair) => pair[0] === name && (value === undefined || pair[1] === value);
    }

    get(name) { return this.#pairs.find(this.#matcher(name))?.[1] ?? null; }
    getAll(name) { return this.#pairs.filter(this.#matcher(name)).map((pair) => pair[1]); }
    has(name, value) { return this.#pairs.some(this.#matcher(name, value)); }

    append(name, value) {
      this.#pairs.push([text(name), text(value)]);
      this.#onChange?.();
    }

    delete(name, value) {
      const matches = this.#matcher(name, value);
      this.#pairs = this.#pairs.filter((pair) => !matches(pair));
      this.#onChange?.();
    }

    set(name, value) {
      const matches = this.#matcher(name), first = this.#pairs.find(matches);
      if (!first) return this.append(name, value);
      first[1] = text(value);
      this.#pairs = this.#pairs.filter((pair) => pair === first || !matches(pair));
      this.#onChange?.();
    }

    sort() {
      this.#pairs.sort((a, b) => (a[0] < b[0] ? -1 : a[0] > b[0] ? 1 : 0));
      this.#onChange?.();
    }

    entries() { return new Walk(() => this.#pairs, (pair) => pair.slice()); }
    keys() { return new Walk(() => this.#pairs, (pair) => pair[0]); }
    values() { return new Walk(() => this.#pairs, (pair) => pair[1]); }
    [Symbol.iterator]() { return this.entries(); }
    forEach(visit, receiver) { for (const [name, value] of this.entries()) visit.call(receiver, value, name, this); }
    toString() { return printQuery(this.#pairs); }
  }

  class URL {
    #parts; #params;
    /** The parameters have changed. Printing them at each change would take quadratic time. */
    #isStale = false;

    constructor(input, base) { this.#parts = partsOf(input, base); }

    static canParse(input, base) { return canParse(input, base); }
    static parse(input, base) { return canParse(input, base) ? new URL(input, base) : null; }

    static {
      PARTS.forEach((name, index) => {
        /** @this {URL} */
        function get() { return this.#current()[index]; }
        /** @this {URL} */
        function set(value) { this.#change(name, value); }
        const accessors = name === "origin" ? { get } : { get, set };
        Object.defineProperty(this.prototype, name, { ...accessors, enumerable: true, configurable: true });
      });
    }

    #current() {
      if (this.#isStale) {
        this.#isStale = false;
        this.#parts = change(this.#parts[0], "search", this.#params.toString()) ?? this.#parts;
      }
      return this.#parts;
    }

    #change(name, value) {
      this.#parts = name === "href" ? partsOf(value) : (change(this.#current()[0], name, value) ?? this.#parts);
      this.#isStale = false;
      if (this.#params && (name === "href" || name === "search")) this.#attach(this.#params);
    }

    #attach(params) {
      attach(params, this.#parts[SEARCH], () => (this.#isStale = true));
      return params;
    }

    get searchParams() { return (this.#params ??= this.#attach(new URLSearchParams())); }
    get [Symbol.toStringTag]() { return "URL"; }
    toString() { return this.#current()[0]; }
    toJSON() { return this.#current()[0]; }
  }

  return { URL, URLSearchParams };
};
