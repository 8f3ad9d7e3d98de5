// A page for react.test.mjs. It notes each count that it renders, and can delay or lose answers.
import { Client } from "hence/client";
import { createHooks } from "hence/react";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import type * as app from "../index.js";

const { id, slow } = Object.fromEntries(new URLSearchParams(location.search));
const [renders, results]: number[][] = [[], []];
let calls = 0;

const unreliable: typeof fetch = async (url, request) => {
  const response = await fetch(url, request);
  if (String(url).includes(`/${slow}`)) await new Promise((wake) => setTimeout(wake, 150));
  if (slow === "lost" && String(url).includes("/call") && calls++ % 2 === 0) throw new Error("the answer was lost");
  return response;
};
const client = new Client<typeof app>({ app: "probe", gateways: [import.meta.env.VITE_GATEWAY], fetch: unreliable });
const { useQuery, useMutation } = createHooks(client);

function Counter() {
  const [count, twin] = [useQuery("count", { id }).data, useQuery("count", { id: `${id} twin` }).data];
  const add = useMutation("add", { optimistic: (local) => local.update("count", (n, args) => (args.id === id ? n + 1 : n)) });
  if (count !== undefined) renders.push(count);
  Object.assign(window, { renders, results, add: (refuse: boolean) => add({ id, refuse }) });
  return <button onClick={async () => results.push(await add({ id }))}>{count} {twin}</button>;
}

createRoot(document.getElementById("root")!).render(<StrictMode><Counter /></StrictMode>);
