import { changes, mutation, register } from "hence";

const posts = register<{ n: number; text: string }>("posts");
changes("out", posts, { shards: 64 });

const TEXT = "What a post of the usual length might say, with a few words more. ".repeat(2);
/** So that ids are not written in their order. */
const idOf = (n: number) => (Math.imul(n, 0x9e3779b1) >>> 0).toString(16);

type Run = { first: number; count: number };

export const change = mutation((ctx, { puts, deletes }: { puts: Run; deletes: Run }) => {
  for (let n = puts.first; n < puts.first + puts.count; n++) posts.put(ctx, idOf(n), { n, text: TEXT });
  for (let n = deletes.first; n < deletes.first + deletes.count; n++) posts.delete(ctx, idOf(n));
});
