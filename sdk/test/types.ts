// Never run: it passes if it compiles.
import type * as murmurline from "../../examples/murmurline/index.js";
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
