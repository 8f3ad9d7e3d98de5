import { index, mutation, query, register } from "hence";

type Post = { tag: string; at: number; text: string };

const posts = register<Post>("posts");
const plain = register<Post>("plain");
/** The scenario deploys it without, and then with. */
const HAS_INDEX: boolean = false;
const byTag = HAS_INDEX ? index("byTag", posts, (post) => [{ in: post.tag, by: [post.at] }]) : undefined;

const post = (tag: string, at: number) => ({ tag, at, text: "What a post of the usual length might say, with a few words more. ".repeat(2) });

/** Every thousandth post is in a short list, and the others are in one long list. */
export const fill = mutation((ctx, { first, count }: { first: number; count: number }) => {
  for (let at = first; at < first + count; at++) posts.put(ctx, `post ${at}`, post(at % 1000 ? "long" : "short", at));
});

export const put = mutation((ctx, { at, isIndexed, isNew }: { at: number; isIndexed: boolean; isNew: boolean }) =>
  (isIndexed ? posts : plain).put(ctx, isNew ? ctx.uuid() : `post ${at}`, post(`tag ${at % 100}`, at)),
);

/** These two read 20 posts `times` over, so that the call's own cost hardly counts. */
export const pages = query(async (ctx, { tag, times }: { tag: string; times: number }) => {
  let items: { id: string }[] = [];
  while (times--) ({ items } = await byTag!.page(ctx, tag, { limit: 20, reverse: true }));
  return items;
});

export const gets = query(async (ctx, { ids, times }: { ids: string[]; times: number }) => {
  let values: unknown[] = [];
  while (times--) values = await posts.getMany(ctx, ids);
  return values;
});
