// Bringing in old threads from elsewhere, under the ids that they already have.
import { mutation, type QueryContext } from "hence";
import { timeOf } from "./delivery";
import { checkNames, checkText } from "./limits";
import { archivedPosts, findPost, inbox, outbox, reactionCounts, replies, replyCounts } from "./state";

interface OldThread {
  id: string;
  text: string;
  reactions: number;
  /** Oldest first. */
  replies: { id: string; author: string; text: string }[];
}

/** A post that is newer than this may exist though the request's snapshot lacks it, and a later one is yet to be made. */
const LEAST_AGE_MS = 3_600_000;

/**
 * Saves threads that `user` began, oldest first. Followers are not told. A thread that the user has brought in already
 * is left alone, and any other id that is taken fails the batch.
 *
 * Two batches in flight may each find an id free. The first to be saved keeps it, and as this is a barrier, no other can
 * be saved before one that has been answered.
 */
export const archive = mutation(
  { barrier: true },
  async (ctx, { user, threads }: { user: string; threads: OldThread[] }) => {
    const earlier = await Promise.all(threads.map((thread) => findPost(ctx, thread.id)));
    const fresh = threads.filter((_, index) => !(earlier[index]?.author === user && earlier[index].parent === null));
    const all = fresh.flatMap(({ id, text, replies }) => [
      { id, author: user, text, parent: null },
      ...replies.map((reply) => ({ ...reply, parent: id })),
    ]);
    for (const { id, author, text } of all) {
      checkNames(id, author);
      checkText(text);
    }
    await mustBeFree(ctx, all.map((post) => post.id));

    for (const { id, author, text, parent } of all) {
      archivedPosts.append(ctx, id, { author, text, parent });
      if (parent !== null) replies.append(ctx, parent, id);
    }
    // A timeline needs its feeds in order of time, so a thread with no time, or behind a later one, stays out of them.
    for (const feed of [outbox, inbox]) {
      let [newest = ""] = await feed.newest(ctx, user, 1);
      for (const { id } of fresh) {
        if (timeOf(id) > 0 && id > newest) feed.append(ctx, user, (newest = id));
      }
    }
    for (const thread of fresh) {
      if (thread.reactions > 0) reactionCounts.add(ctx, thread.id, thread.reactions);
      if (thread.replies.length > 0) replyCounts.add(ctx, thread.id, thread.replies.length);
    }
  },
);

async function mustBeFree(ctx: QueryContext, ids: string[]) {
  if (new Set(ids).size < ids.length) throw new Error("two posts have the same id");
  const found = await Promise.all(ids.map((id) => findPost(ctx, id)));
  const latest = Math.max(0, ctx.now() - LEAST_AGE_MS);
  ids.forEach((id, index) => {
    if (found[index] !== undefined) throw new Error(`there is already a post with the id ${id}`);
    if (timeOf(id) > latest) throw new RangeError(`${id} is not the id of an old post`);
  });
}
