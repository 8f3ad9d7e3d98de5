// Deleting an account. It is closed at once, and a chain of jobs then erases what it has left, however much that is.
import { mutation, type Mutation } from "hence";
import * as state from "./state";

const A_JOB = 500;

/**
 * All that a user does takes turns on `$user`, so nothing can be added behind the jobs' backs. It answers `pending` if the
 * account may have posts or follows that only `migration.ts` can find.
 */
export const myDeleteAccount = mutation({ access: "user", guard: "$user", barrier: true }, async (ctx) => {
  const user = ctx.user.id;
  if (!state.isAccount(user)) throw new Error("this user has no account");
  state.passwords.clear(ctx, user.slice(1));
  state.deletedAccounts.put(ctx, user, true);
  ctx.schedule(erase, { user });
  return (await state.listedAccounts.get(ctx, user)) ? null : { pending: true };
});

export const erase: Mutation<{ user: string }, null> = mutation({ access: "internal", guard: "user" }, async (ctx, { user }) => {
  const [posts, authors] = await Promise.all([
    state.postsOfAccount.members(ctx, user, { reverse: true, limit: A_JOB }),
    state.followedByAccount.members(ctx, user, { limit: A_JOB }),
  ]);
  const isLast = posts.length < A_JOB && authors.length < A_JOB;
  // The outbox may have posts that `migration.ts` has yet to list.
  for (const id of new Set([...posts, ...(isLast ? await state.outbox.newest(ctx, user) : [])])) {
    state.posts.put(ctx, id, null);
    for (const family of [state.archivedPosts, state.reactionCounts, state.replyCounts, state.replies]) family.clear(ctx, id);
    state.postsOfAccount.remove(ctx, user, id);
  }
  for (const author of authors) {
    state.subscribers.remove(ctx, author, user);
    state.followedByAccount.remove(ctx, user, author);
  }
  if (isLast) for (const family of state.BY_USER) family.clear(ctx, user);
  else ctx.schedule(erase, { user });
});
