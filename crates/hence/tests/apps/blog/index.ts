// The app of `end_to_end/stored/blog.rs`.
import { changes, counter, feed, index, map, mutation, query, register, route } from "hence";

type Post = { tag: string; at: number };
type Edit = { id: string; post?: Post; life?: number };

const posts = register<Post>("posts", { retirable: true });
const likes = map<number>("likes");
const best = feed<string>("best", { keep: 2, ordered: true });
const paid = counter("paid");
const byTag = index("byTag", posts, (post) => [{ in: post.tag, by: post.at }]);
const likers = index("likers", likes, (at, _user, post) => [{ in: post, by: at }]);
changes("out", posts);

export const edit = mutation((ctx, { id, post, life }: Edit) => {
  if (post) posts.put(ctx, id, post);
  else posts.delete(ctx, id);
  if (life) posts.clear(ctx, id, { at: ctx.now() + life });
  best.append(ctx, "all", id);
});
export const retire = mutation((ctx, id: string) => posts.retire(ctx, id));
export const like = mutation((ctx, { user, at }: { user: string; at: number }) => likes.put(ctx, user, "kept", at));

export const pay = route.post("/pay/:account", (ctx, { params }) => {
  paid.add(ctx, params.account, 1);
  return { body: ctx.uuid() };
});
export const draw = route.post("/draw/:account", { guard: "account" }, (ctx, { params }) => {
  paid.add(ctx, params.account, 100);
  return { body: ctx.uuid() };
});

export const state = query(async (ctx) => ({
  old: (await byTag.page(ctx, "old")).items.map((item) => item.id),
  new: (await byTag.page(ctx, "new")).items.map((item) => item.id),
  likers: (await likers.page(ctx, "kept")).items.map((item) => item.id),
  best: await best.newest(ctx, "all", 5),
  paid: await paid.get(ctx, "ada"),
}));
