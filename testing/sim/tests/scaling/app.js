// The part of a social app's traffic that crosses the network. See main.rs.
import { counter, feed, mutation, query, register } from "hence";

const posts = register("posts");
const reactions = counter("reactions");
const replies = counter("replies");
const inbox = feed("inbox", { keep: 20 });

const show = (ctx, ids) => Promise.all([posts, reactions, replies].map((family) => family.getMany(ctx, ids)));

export const post = mutation((ctx, { id, text, readers }) => {
  posts.put(ctx, id, text);
  inbox.appendMany(ctx, readers, id);
});

export const react = mutation(async (ctx, { user, viral }) => {
  const [id = user] = viral ? [viral] : await inbox.newest(ctx, user, 1);
  reactions.add(ctx, id, 1);
});

export const hide = mutation({ barrier: true }, (ctx, { user }) => replies.add(ctx, user, 1));

export const timeline = query(async (ctx, { user, viral }) => {
  await show(ctx, [viral, ...(await inbox.newest(ctx, user, 3))]);
});

export const cold = query(async (ctx, { user, ids }) => {
  await inbox.newest(ctx, user, 3);
  await show(ctx, ids);
});
