// Never run: it passes if it compiles.
import { Client } from "../src/index.js";

declare const app: {
  post: { types?: { args: { text: string }; result: { id: string } } };
  ping: { types?: { args: unknown; result: void } };
};
declare const client: Client<typeof app>;

(await client.call("post", { text: "hello" })).id satisfies string;
(await client.call("ping")) satisfies null;
// @ts-expect-error: no such function
await client.call("pots", { text: "hello" });
// @ts-expect-error: the wrong type of argument
await client.call("post", { text: 1 });
// @ts-expect-error: no arguments
await client.call("post");
