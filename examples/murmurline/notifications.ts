// Telling someone that their post has a reply. A job does it, so the reply neither waits for that nor fails with it.
import { mutation, query } from "hence";
import { type Item, postCards, privacyFilters, visible } from "./items";
import { deletedAccounts, unreadReplies } from "./state";

const SHOWN = 20;
/** A watched query may read only so many keys. The page offers to dismiss these, even if it can show none. */
const MOST_LOOKED_AT = 1000;

export const notify = mutation({ access: "internal" }, async (ctx, { user, reply }: { user: string; reply: string }) => {
  if (!(await deletedAccounts.get(ctx, user))) unreadReplies.add(ctx, user, reply);
});

/** Ids sort by time, so the set's last are the newest. `ids` has also those that the user may not see. */
export const notifications = query(async (ctx, { user }: { user: string }) => {
  const filters = privacyFilters(ctx, user);
  const [ids, replies]: [string[], Item[]] = [[], []];
  while (replies.length < SHOWN && ids.length < MOST_LOOKED_AT) {
    const page = await unreadReplies.members(ctx, user, { reverse: true, limit: SHOWN, after: ids.at(-1) });
    const items = await visible(ctx, user, await postCards.getMany(ctx, page), await filters);
    replies.push(...items.filter((reply) => !("hidden" in reply)).slice(0, SHOWN - replies.length));
    ids.push(...(replies.length < SHOWN ? page : page.slice(0, page.indexOf(replies[SHOWN - 1].id) + 1)));
    if (page.length < SHOWN) break;
  }
  return { ids, replies };
});

/** It names them, as a `clear` would also wipe one that has come since the user looked. */
export const dismiss = mutation((ctx, { user, ids }: { user: string; ids: string[] }) => {
  for (const id of ids) unreadReplies.remove(ctx, user, id);
});
