// Never run: it passes if it compiles.
import type * as murmurline from "../../examples/murmurline/index.js";
import type { Result } from "../src/client.js";
import { Client } from "../src/index.js";

declare const client: Client<typeof murmurline>;

(await client.call("post", { user: "ada", text: "hello" })).id satisfies string;
(await client.call("react", { user: "ada", post: "p" })) satisfies null;
// @ts-expect-error: no such function
await client.call("pots", { user: "ada", text: "hello" });
// @ts-expect-error: the wrong type of argument
await client.call("post", { user: "ada", text: 1 });
// @ts-expect-error: no arguments
await client.call("post");
client.watch("timeline", { user: "ada" }, ({ items }) => items[0].id satisfies string) satisfies () => void;
// @ts-expect-error: the wrong type of argument
client.watch("timeline", { user: 1 }, () => {});

declare const untyped: Client;
await untyped.call("anything");

type Json = string | null | Json[] | { [name: string]: Json };
type Tree = { name: string; children: Tree[] };
declare function resultOf<R>(): Result<{ types?: { args: unknown; result: R } }>;

// A result has the type that JSON gives it.
resultOf<(Tree | undefined)[]>() satisfies (Tree | null)[];
resultOf<{ at: Date; pair: [string, undefined]; note?: string }>() satisfies { at: string; pair: [string, null]; note?: string };
resultOf<{ any: Json; other: unknown }>() satisfies { any: Json; other: unknown };
// @ts-expect-error: a Set comes as an empty object
resultOf<Set<string>>().has("a");
