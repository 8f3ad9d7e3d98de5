import { AppError, counter, map, mutation, query } from "hence";

// The key "lobby" has a field for each message. Ordered ids list a reply after the message that it answers.
const rooms = map<string>("rooms");
const likes = counter("likes");

// Anyone may call these. To have users sign in, use `access: "user"` and give the page's client a `token`.
export const say = mutation({ access: "anyone" }, (ctx, { text }: { text: string }) => {
  if (typeof text !== "string" || !text.trim() || text.length > 280) throw new AppError("Write 1 to 280 characters.");
  rooms.put(ctx, "lobby", ctx.orderedId(), text);
});

export const like = mutation({ access: "anyone" }, async (ctx, { id }: { id: string }) => {
  if ((await rooms.get(ctx, "lobby", id)) === undefined) throw new AppError("There is no such message.");
  likes.add(ctx, id, 1);
});

export const messages = query({ access: "anyone" }, async (ctx, { limit }: { limit: number }) => {
  if (!(limit <= 1000)) throw new AppError("Only the newest 1,000 messages are shown.");
  const newest = await rooms.entries(ctx, "lobby", { reverse: true, limit: limit + 1 });
  const shown = newest.slice(0, limit);
  const counts = await likes.getMany(ctx, shown.map(([id]) => id));
  const items = shown.map(([id, text], at) => ({ id, text, likes: counts[at] }));
  return { items, next: newest.length > limit ? shown[limit - 1][0] : null };
});
