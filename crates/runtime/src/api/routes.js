"use strict";
/** @typedef {{ method: string, path: string, search: string, params: object, query: object, headers: Record<string, string>, body: string }} Parts */
/**
 * Wraps a route's body, which takes a request and gives a response, as a function from JSON to JSON.
 * @param {{ bytesOf(base64: string): Uint8Array, textOf(base64: string): string, respond(response: unknown): unknown, noteProxyHeader(): void }} natives
 * @param {string[]} proxyHeaders
 */
({ bytesOf, textOf, respond, noteProxyHeader }, proxyHeaders) => {
  /**
   * A mutation's retry may differ in a proxy's header only if that was never read.
   * @param {Record<string, string>} headers
   */
  const noteReads = (headers) => {
    for (const name of proxyHeaders) {
      let value = headers[name];
      if (value === undefined) continue;
      Object.defineProperty(headers, name, { get: () => (noteProxyHeader(), value), set(it) { value = it; } });
    }
  };

  class Request {
    #body;
    /** @type {Uint8Array | undefined} */
    #bytes;
    /** @type {string | undefined} */
    #text;

    /** @param {Parts} parts */
    constructor({ method, path, search, params, query, headers, body }) {
      this.method = method;
      this.path = path;
      this.search = search;
      this.params = params;
      this.query = query;
      this.headers = headers;
      this.#body = body;
      if (method !== "GET" && method !== "HEAD") noteReads(headers);
    }

    get bytes() { return (this.#bytes ??= bytesOf(this.#body)); }
    get text() { return (this.#text ??= textOf(this.#body)); }
  }

  return {
    /** @type {(body: (ctx: unknown, request: Request) => any) => (ctx: unknown, parts: Parts) => unknown} */
    wrap: (body) => (ctx, parts) => {
      const response = body(ctx, new Request(parts));
      return typeof response?.then === "function" ? response.then(respond) : respond(response);
    },
    /** @type {(name: string) => (request: { params: Record<string, string> }) => string} */
    parameter: (name) => ({ params }) => params[name],
  };
};
