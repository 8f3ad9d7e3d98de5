// Requests that span ten calls on different executors, all reading the one snapshot.
import { query, type Query } from "hence";
import { postCards, timelineFilters, visible } from "./items";
import { handleOfUser, lastPosted } from "./state";
import { fillTimeline } from "./timeline";

const COLUMNS = 8;

/** The home page: a timeline that eight calls draw side by side, and a ninth for the user's profile. */
export const page = query(async (ctx, { user }: { user: string }) => {
  const show = async (ids: string[]) => {
    const edge = (column: number) => Math.ceil((column * ids.length) / COLUMNS);
    const columns = Array.from({ length: COLUMNS }, (_, column) =>
      ctx.call(cards, { user, ids: ids.slice(edge(column), edge(column + 1)) }, { affinity: `${user}/${column}` }),
    );
    return (await Promise.all(columns)).flat();
  };
  const [items, about] = await Promise.all([
    fillTimeline(ctx, user, show),
    ctx.call(profile, { user }, { affinity: `${user}/profile` }),
  ]);
  return { items, profile: about };
});

export const cards = query(async (ctx, { user, ids }: { user: string; ids: string[] }) =>
  visible(ctx, user, ...(await Promise.all([postCards.getMany(ctx, ids), timelineFilters(ctx, user)]))),
);

export const profile = query(async (ctx, { user }: { user: string }) => {
  const [handle = null, posted = null] = await Promise.all([handleOfUser.get(ctx, user), lastPosted.get(ctx, user)]);
  return { user, handle, lastPosted: posted };
});

/**
 * Ten calls, one after another, each on the executor that its own name maps to. Each reads when the
 * user last posted. However fast the user is posting, all ten must agree.
 */
export const chain: Query<{ user: string; calls?: number }, number[]> = query(async (ctx, { user, calls = 10 }) => {
  const seen = (await lastPosted.get(ctx, user)) ?? 0;
  if (calls <= 1) return [seen];
  return [seen, ...(await ctx.call(chain, { user, calls: calls - 1 }, { affinity: `${user}/${calls}` }))];
});
