// The app of `end_to_end/sends/`.
import { feed, type Incoming, mutation, type Outgoing, query, register } from "hence";

const posts = register<boolean>("posts");
const responses = feed<Incoming>("responses");

export const answered = mutation({ access: "internal", guard: "id" }, (ctx, { id, response }: { id: string; response: Incoming }) =>
  responses.append(ctx, id, response),
);

export const post = mutation((ctx, { id, request, throws }: { id: string; request: Outgoing; throws?: boolean }) => {
  posts.put(ctx, id, true);
  const job = ctx.send(request, answered, { id });
  if (throws) throw new Error("and so nothing is sent");
  return job;
});

export const exists = query((ctx, id: string) => posts.get(ctx, id));
export const responsesTo = query((ctx, ids: string[]) => Promise.all(ids.map((id) => responses.newest(ctx, id))));

export const postPreview = mutation((ctx, { url, text }: { url: string; text: string }) => {
  const body = text.slice(0, -1);
  ctx.send({ url: `${url}?${body.at(-1)}`, body, headers: { Title: text, "Idempotency-Key": "own" } }, answered, { id: "preview" });
});

export const notify = mutation((ctx, url: string) => ctx.send({ url, headers: { "idempotency-key": url } }));

export const notifyAt = mutation((ctx, { url }: { url: string; at: number }) => ctx.call(notify, url));

export const notifyAll = mutation({ access: "internal" }, async (ctx, origin: string) => {
  const paths = ["a", "b", "c", "d", "e"].toSorted(() => Math.random() - 0.5);
  for (const path of paths) ctx.send({ url: `${origin}/same`, headers: { "Idempotency-Key": `${origin}/${path}` } });
  await Promise.all(paths.map((affinity) => ctx.call(notify, `${origin}/callee/${affinity}`, { affinity })));
  await ctx.call(notifyAt, { url: `${origin}/dated`, at: ctx.now() });
  ctx.schedule(notifyAt, { url: `${origin}/later`, at: ctx.now() }, { at: ctx.now() + 1 });
});
export const notifyAllSoon = mutation((ctx, origin: string) => ctx.schedule(notifyAll, origin));
