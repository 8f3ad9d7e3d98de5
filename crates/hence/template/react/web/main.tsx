import { Client, type HenceError } from "hence/client";
import { createHooks } from "hence/react";
import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import type * as app from "../index.js"; // Types only: none of the app's code reaches the page.

const gateways = [import.meta.env.VITE_GATEWAY ?? "http://127.0.0.1:7700"];
const { usePages, useMutation } = createHooks(new Client<typeof app>({ app: "APP_NAME", gateways }));

const describe = (error: HenceError) => (typeof error.data === "string" ? error.data : error.message);

function Room() {
  const { data, error, loadMore } = usePages("messages", {});
  const [draft, setDraft] = useState("");
  const [refusal, setRefusal] = useState<HenceError>();

  // Each change shows at once. Its patch gives way to the real result, or is taken back if the mutation fails.
  const say = useMutation("say", {
    optimistic: (local, { text }) =>
      local.update("messages", (page) => ({ ...page, items: [{ id: "", text, likes: 0 }, ...page.items] })),
  });
  const like = useMutation("like", {
    optimistic: (local, { id }) =>
      local.update("messages", (page) => ({
        ...page,
        items: page.items.map((item) => (item.id === id ? { ...item, likes: item.likes + 1 } : item)),
      })),
  });

  const problem = refusal ?? error;
  return (
    <main>
      <h1>APP_NAME</h1>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          setDraft("");
          setRefusal(undefined);
          say({ text: draft }).catch(setRefusal);
        }}
      >
        <input aria-label="Message" value={draft} onChange={(event) => setDraft(event.target.value)} />
        <button>Say</button>
      </form>
      {problem && <p role="alert">{describe(problem)}</p>}
      <ul>
        {data?.items.map(({ id, text, likes }, at) => (
          <li key={id || at}>
            {text}
            <button disabled={!id} onClick={() => like({ id }).catch(setRefusal)}>♥ {likes}</button>
          </li>
        ))}
      </ul>
      {loadMore && <button onClick={loadMore}>Older</button>}
    </main>
  );
}

createRoot(document.getElementById("root")!).render(<StrictMode><Room /></StrictMode>);
