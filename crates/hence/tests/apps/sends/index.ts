// The app of `end_to_end/sends.rs`.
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
