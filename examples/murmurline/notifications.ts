// Telling someone that their post has a reply. A job does it, so the reply neither waits for that nor fails with it.
import { mutation, query } from "hence";
import { postCards, privacyFilters, visible } from "./items";
import { deletedAccounts, unreadReplies } from "./state";

const SHOWN = 20;

export const notify = mutation({ access: "internal" }, async (ctx, { user, reply }: { user: string; reply: string }) => {
  if (!(await deletedAccounts.get(ctx, user))) unreadReplies.add(ctx, user, reply);
});

/** Ids sort by time, so the set's last are the newest. `ids` has also those that the user may not see. */
export const notifications = query(async (ctx, { user }: { user: string }) => {
  const [ids, filters] = await Promise.all([
    unreadReplies.members(ctx, user, { reverse: true, limit: SHOWN }),
    privacyFilters(ctx, user),
  ]);
  const replies = await visible(ctx, user, await postCards.getMany(ctx, ids), filters);
  return { ids, replies: replies.filter((reply) => !("hidden" in reply)) };
});

/** It names them, as a `clear` would also wipe one that has come since the user looked. */
export const dismiss = mutation((ctx, { user, ids }: { user: string; ids: string[] }) => {
  for (const id of ids) unreadReplies.remove(ctx, user, id);
});
