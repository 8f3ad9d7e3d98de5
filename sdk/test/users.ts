// Never run: it passes if it compiles.
import { AppError, memo, mutation, query, type StandardSchema } from "hence";
import { Client } from "../src/index.js";

declare const schema: StandardSchema<{ name: string; limit?: string }, { name: string; limit: number }>;

const app = {
  search: query({ access: "user", args: schema }, (ctx, { limit }) => [ctx.user.id.length + limit]),
  claim: mutation({ args: schema, guard: { name: "name", value: ({ name }, user) => [name.trim(), user && user.id] } }, (ctx) => {
    throw new AppError({ hint: ctx.secret("HINT") });
  }),
  rename: mutation({ guard: { name: "name", value: ({ to }: { to: string }) => to.toLowerCase() } }, (ctx, { to }: { to: string; by: string }) => to),
  limited: mutation({ access: "user", guard: "$user" }, (ctx, { text }: { text: string }) => ctx.user.id + text),
};
// @ts-expect-error: there may be no user
query({ access: "anyone" }, (ctx) => ctx.user.id);
// @ts-expect-error: a memo is shared by all users
memo((ctx) => ctx.user);
// @ts-expect-error: no such access
query({ access: "public" }, () => 1);
// @ts-expect-error: no such argument
mutation({ args: schema, guard: "handle" }, () => 1);

const client = new Client<typeof app>({ app: "app", gateways: [], token: async () => "a.b.c" });
(await client.call("search", { name: "ada" })) satisfies number[];
(await client.call("rename", { to: "ada", by: "bob" })) satisfies string;
// @ts-expect-error: a client sends what the schema takes, and not what it gives
await client.call("search", { name: "ada", limit: 1 });
// @ts-expect-error: the wrong type of argument
await client.call("limited", { text: 1 });
