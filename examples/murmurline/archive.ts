// Bringing in old threads from elsewhere, under the ids that they already have.
import { mutation } from "hence";
import { inbox, outbox, posts, reactionCounts, replies, replyCounts } from "./state";

interface OldThread {
  id: string;
  text: string;
  reactions: number;
  /** Oldest first. */
  replies: { id: string; author: string; text: string }[];
}

/** Saves threads that `user` began, oldest first. Followers are not told. A batch that is there already is left alone. */
export const archive = mutation(async (ctx, { user, threads }: { user: string; threads: OldThread[] }) => {
  if (threads.length === 0 || (await posts.get(ctx, threads[0].id)) !== undefined) return;
  for (const thread of threads) {
    posts.put(ctx, thread.id, { author: user, text: thread.text, parent: null });
    outbox.append(ctx, user, thread.id);
    inbox.append(ctx, user, thread.id);
    if (thread.reactions > 0) reactionCounts.add(ctx, thread.id, thread.reactions);
    if (thread.replies.length > 0) replyCounts.add(ctx, thread.id, thread.replies.length);
    for (const { id, author, text } of thread.replies) {
      posts.put(ctx, id, { author, text, parent: thread.id });
      replies.append(ctx, thread.id, id);
    }
  }
});
