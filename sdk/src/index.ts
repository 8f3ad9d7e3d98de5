export type { Batch, ChangesOptions } from "./changes.js";
export { Client } from "./client.js";
export type { Arguments, CallOptions, ClientOptions, Result, WatchOptions } from "./client.js";
export { HenceError } from "./error.js";
export { newKey } from "./key.js";
export { Session } from "./session.js";
