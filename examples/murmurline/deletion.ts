// Deleting an account. It is closed at once, and a chain of jobs then erases what it has left, however much that is.
import { AppError, mutation, type Mutation, type MutationContext, type QueryContext } from "hence";
import * as state from "./state";

const A_JOB = 500;
/** A job may have 64 KiB of arguments, and a character may take six bytes of JSON. */
const CHARACTERS_A_JOB = 10_000;

/**
 * All that a signed-in user does takes turns on `$user`, so none of it comes after this. It answers `pending` if the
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
  // The two lists are only emptied. A write that is under way may yet add to them, and then has this run again.
  if (isLast) for (const family of state.BY_USER) family.retire(ctx, user);
  else ctx.schedule(erase, { user });
});

/** It takes turns with `erase`. So a deletion finds what this adds or has seen, or this finds the account deleted. */
export const addToAccount = mutation(
  { access: "internal", guard: "user" },
  async (ctx, { user, post, followed }: { user: string; post?: string; followed?: string }) => {
    if (post !== undefined) state.postsOfAccount.add(ctx, user, post);
    if (followed !== undefined) state.followedByAccount.add(ctx, user, followed);
    if (await state.deletedAccounts.get(ctx, user)) ctx.schedule(erase, { user });
  },
);

export const checkAccounts = mutation({ access: "internal" }, (ctx, { users }: { users: string[] }) => {
  for (const user of users) ctx.schedule(addToAccount, { user });
});

/** Has `addToAccount` run for more accounts than one request may schedule jobs. */
export function checkLater(ctx: MutationContext, accounts: Set<string>) {
  let [users, length]: [string[], number] = [[], 0];
  for (const user of accounts) {
    if (users.length === A_JOB || length > CHARACTERS_A_JOB) {
      ctx.schedule(checkAccounts, { users });
      [users, length] = [[], 0];
    }
    users.push(user);
    length += user.length;
  }
  if (users.length > 0) ctx.schedule(checkAccounts, { users });
}

/** For a request that adds to an account's lists. With the app's key it holds no guard, so it may race with the deletion. */
export async function writeAs(ctx: MutationContext, account: string) {
  await mustBeOpen(ctx, account);
  ctx.schedule(addToAccount, { user: account });
}

export async function mustBeOpen(ctx: QueryContext, user: string) {
  if (await state.deletedAccounts.get(ctx, user)) throw new AppError({ message: "This account has been deleted", deleted: true });
}
