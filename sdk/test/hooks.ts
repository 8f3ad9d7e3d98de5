// Never run: it passes if it compiles.
import type * as app from "../../crates/hence/template/react/index.js";
import { Client } from "../src/index.js";
import { createHooks, skip } from "../src/react.js";

const { useQuery, usePages, useMutation } = createHooks({} as Client<typeof app>);

useQuery("messages", { limit: 1 }).data?.items[0].text satisfies string | undefined;
useQuery("messages", skip);
usePages("messages", {}).data?.items[0].likes satisfies number | undefined;
// @ts-expect-error: a mutation cannot be watched
useQuery("say", { text: "hello" });
// @ts-expect-error: no arguments
useQuery("messages");
// @ts-expect-error: a query is no mutation
useMutation("messages");
// @ts-expect-error: the wrong type of argument
await useMutation("like")({ id: 1 });
useMutation("like", { optimistic: (local, { id }) => local.update("messages", (page) => ({ ...page, next: id })) });
// @ts-expect-error: a patch must give the query's type
useMutation("like", { optimistic: (local) => local.update("messages", () => 1) });

createHooks({} as Client).useQuery("anything");
