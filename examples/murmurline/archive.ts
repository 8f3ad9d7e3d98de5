// Bringing in old threads from elsewhere, under the ids that they already have.
import { mutation, type FeedFamily, type MutationContext, type QueryContext } from "hence";
import { checkLater } from "./deletion";
import { timeOf } from "./delivery";
import { checkNames, checkText } from "./limits";
import { archivedPosts, findPost, inbox, isAccount, outbox, postsOfAccount, reactionCounts, replies, replyCounts } from "./state";

interface OldThread {
  id: string;
  author: string;
  text: string;
  reactions: number;
  /** Oldest first. */
  replies: { id: string; author: string; text: string }[];
}

/** A post that is newer than this may exist though the request's snapshot lacks it, and a later one is yet to be made. */
const LEAST_AGE_MS = 3_600_000;

/**
 * Saves threads, each author's oldest first. Followers are not told. A thread that its author has already is left alone, and
 * any other id that is taken fails the batch.
 *
 * Any two batches may claim the same id, so all share one guard: that of an argument which is never given.
 */
export const addOldThreads = mutation({ guard: "all" }, async (ctx, args: { threads: OldThread[]; all?: never }) => {
  if (args.all !== undefined) throw new TypeError("there is no argument `all`");
  const earlier = await Promise.all(args.threads.map((thread) => findPost(ctx, thread.id)));
  const fresh = args.threads.filter(({ author }, index) => !(earlier[index]?.parent === null && earlier[index].author === author));
  const posts = fresh.flatMap(({ id, author, text, replies }) => [
    { id, author, text, parent: null },
    ...replies.map((reply) => ({ ...reply, parent: id })),
  ]);
  for (const { id, author, text } of posts) {
    checkNames(id, author);
    checkText(text);
  }
  await Promise.all([mustBeFree(ctx, posts.map((post) => post.id)), list(ctx, outbox, fresh), list(ctx, inbox, fresh)]);

  for (const { id, author, text, parent } of posts) {
    archivedPosts.append(ctx, id, { author, text, parent });
    if (isAccount(author)) postsOfAccount.add(ctx, author, id);
    if (parent !== null) replies.append(ctx, parent, id);
  }
  // Others' replies keep their places, so a deleted account's posts are taken in, and then erased.
  checkLater(ctx, new Set(posts.map((post) => post.author).filter(isAccount)));
  for (const thread of fresh) {
    if (thread.reactions > 0) reactionCounts.add(ctx, thread.id, thread.reactions);
    if (thread.replies.length > 0) replyCounts.add(ctx, thread.id, thread.replies.length);
  }
});

/** A thread with no time stays out of timelines, and so does one that is older than what its author has there. */
async function list(ctx: MutationContext, feed: FeedFamily<string>, threads: OldThread[]) {
  const authors = [...new Set(threads.map((thread) => thread.author))];
  const found = await Promise.all(authors.map((author) => feed.newest(ctx, author, 1)));
  const newest = new Map(authors.map((author, index) => [author, found[index]?.[0]]));
  for (const { id, author } of threads) {
    if (timeOf(id) > 0 && id > (newest.get(author) ?? "")) {
      feed.append(ctx, author, id);
      newest.set(author, id);
    }
  }
}

async function mustBeFree(ctx: QueryContext, ids: string[]) {
  if (new Set(ids).size < ids.length) throw new Error("two posts have the same id");
  const found = await Promise.all(ids.map((id) => findPost(ctx, id)));
  const latest = Math.max(0, ctx.now() - LEAST_AGE_MS);
  ids.forEach((id, index) => {
    if (found[index] !== undefined) throw new Error(`there is already a post with the id ${id}`);
    if (timeOf(id) > latest) throw new RangeError(`${id} is not the id of an old post`);
  });
}
