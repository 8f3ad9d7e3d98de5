// Chats whose messages are listed by `ctx.orderedId()`. See `Errand::OrderedIds` in `src/errand.rs`.

import { map, type MutationContext, mutation } from "hence";

const chats = map<null>("chats");

export const makeOrderedIds = mutation((ctx) => [ctx.orderedId(), ctx.orderedId()]);

async function say(ctx: MutationContext, { chat, route }: { chat: string; route: string[] }) {
  const seen = (await chats.entries(ctx, chat, { limit: 1, reverse: true })).map(([id]) => id);
  const made = [ctx.orderedId()];
  for (const affinity of route) made.push(...(await ctx.call(makeOrderedIds, {}, { affinity })), ctx.orderedId());
  chats.put(ctx, chat, made.at(-1)!, null);
  return { seen, made };
}

export const sayInChat = mutation(say);
export const sayInTurn = mutation({ guard: "chat" }, say);
