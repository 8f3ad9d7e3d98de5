// Posts as one user may see them.
//
// A post that something names but the snapshot lacks is shown as `missing`. That would be an effect
// without its cause, which Hence exists to prevent, so it is never papered over.
import type { QueryContext } from "hence";
import { blockingAuthors, hiddenPosts, type Post, posts, reactionCounts, replyCounts, unfollowedAuthors } from "./state";

export type Missing = { id: string; missing: true };
export type Parent = { id: string; author?: string; text?: string; hidden?: true; missing?: true };

export interface Item {
  id: string;
  author: string;
  text: string;
  reactions: number;
  replies: number;
  parent: Parent | null;
}

/** What is kept from a user. For most users that is nothing. */
export type Filters = [hiddenPosts: string[], blockingAuthors: string[], unfollowedAuthors?: string[]];

export function privacyFilters(ctx: QueryContext, user: string): Promise<Filters> {
  return Promise.all([hiddenPosts.members(ctx, user), blockingAuthors.members(ctx, user)]);
}

export function timelineFilters(ctx: QueryContext, user: string): Promise<Filters> {
  return Promise.all([
    hiddenPosts.members(ctx, user),
    blockingAuthors.members(ctx, user),
    unfollowedAuthors.members(ctx, user),
  ]);
}

export function conceals(filters: Filters, id: string, post: Post) {
  return filters[0].includes(id) || filters[1].includes(post.author);
}

/**
 * The posts with these ids, in order, less those that are filtered out. The filters are a promise so
 * that, when they are not cached, they are fetched in the same trip as everything else.
 */
export async function itemsOf(ctx: QueryContext, ids: string[], pending: Promise<Filters>, quoteParents = true) {
  const [filters, found, reactions, replies] = await Promise.all([
    pending,
    posts.getMany(ctx, ids),
    reactionCounts.getMany(ctx, ids),
    replyCounts.getMany(ctx, ids),
  ]);
  const unfollowed = filters[2] ?? [];
  const filtered = filters[0].length + filters[1].length + unfollowed.length > 0;
  const items: (Item | Missing)[] = [];
  const quoting: Item[] = [];
  const parentIds: string[] = [];
  for (let index = 0; index < ids.length; index++) {
    const id = ids[index];
    const post = found[index];
    if (post === undefined) {
      items.push({ id, missing: true });
    } else if (!filtered || !(conceals(filters, id, post) || unfollowed.includes(post.author))) {
      const { author, text, parent } = post;
      const item: Item = { id, author, text, reactions: reactions[index], replies: replies[index], parent: null };
      items.push(item);
      if (parent === null) continue;
      if (quoteParents) {
        quoting.push(item);
        parentIds.push(parent);
      } else {
        item.parent = { id: parent };
      }
    }
  }
  if (quoting.length === 0) return items;

  const parents = await posts.getMany(ctx, parentIds);
  for (let index = 0; index < parents.length; index++) {
    const id = parentIds[index];
    const post = parents[index];
    if (post === undefined) quoting[index].parent = { id, missing: true };
    else if (filtered && conceals(filters, id, post)) quoting[index].parent = { id, hidden: true };
    else quoting[index].parent = { id, author: post.author, text: post.text };
  }
  return items;
}
