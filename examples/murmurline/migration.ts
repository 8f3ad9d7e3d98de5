// A deletion erases what its account's lists name. These add the posts and follows that were imported, or are older than the lists:
//
//   hence each murmurline posts listPost
//   hence each murmurline archivedPosts listPost
//   hence each murmurline subscribers listFollows
//   hence each murmurline passwords markListed    (once `hence jobs` shows none left)
//
// This erases what others' calls wrote under an account that was deleted before its keys were retirable:
//
//   hence each murmurline deletedAccounts eraseAgain
import { mutation, type Mutation } from "hence";
import { addToAccount, erase } from "./deletion";
import * as state from "./state";

const A_JOB = 500;

export const listPost = mutation({ access: "internal" }, async (ctx, { id }: { id: string }) => {
  const post = await state.storedPost(ctx, id);
  if (post && state.isAccount(post.author)) ctx.schedule(addToAccount, { user: post.author, post: id });
});

export const listFollows: Mutation<{ id: string; after?: string }, null> = mutation({ access: "internal" }, async (ctx, { id, after = "@" }) => {
  const accounts = (await state.subscribers.members(ctx, id, { after, limit: A_JOB })).filter(state.isAccount);
  for (const user of accounts) ctx.schedule(addToAccount, { user, followed: id });
  if (accounts.length === A_JOB) ctx.schedule(listFollows, { id, after: accounts.at(-1) });
});

export const markListed = mutation({ access: "internal" }, (ctx, { id }: { id: string }) => state.listedAccounts.put(ctx, `@${id}`, true));

export const eraseAgain = mutation({ access: "internal" }, (ctx, { id }: { id: string }) => void ctx.schedule(erase, { user: id }));
