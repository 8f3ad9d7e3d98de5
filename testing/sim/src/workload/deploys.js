// The app of the seeds that focus on a deploy. Its second edition gives `punch` a guard, and makes `carts` retirable.
import { counter, feed, mutation, query, register, set } from "hence";

const IS_SECOND = false;

const turns = counter("turns"), line = feed("line", { keep: 100_000 }), absent = register("absent");
const carts = set("carts", { retirable: IS_SECOND }), sums = counter("sums", { retirable: true });
/** These are never retired, so they tell what a snapshot holds. */
const retirements = counter("retirements"), adds = counter("adds");

const pick = (...choices) => choices[Math.floor(Math.random() * choices.length)];

/** Some calls are slow, so that they cross the deploy. */
async function dawdle(ctx) {
  for (let left = pick(0, 0, 0, 10, 100); left > 0; left--) await absent.get(ctx, ctx.uuid());
}

export const punch = mutation(IS_SECOND ? { guard: "queue" } : {}, async (ctx, { ticket }) => {
  const entry = { ticket, turn: await turns.get(ctx, ""), isGuarded: IS_SECOND, draw: pick(1, 2, 3, 4, 5, 6, 7, 8) };
  if (!IS_SECOND) await dawdle(ctx);
  turns.add(ctx, "", 1);
  line.append(ctx, "", entry);
  return entry;
});

/** Gives the keys that are wrong: a retired one is empty, and a sum that is not has every add. */
async function wrongKeys(ctx, ids) {
  const all = await Promise.all(ids.map(async (id) => {
    const [cart, sum, added, ...retired] = await Promise.all([
      carts.size(ctx, id), sums.get(ctx, id), adds.get(ctx, id), retirements.get(ctx, `cart ${id}`), retirements.get(ctx, `sum ${id}`),
    ]);
    return (retired[0] > 0 && cart > 0) || sum !== (retired[1] > 0 ? 0 : added) ? [{ id, cart, sum, added, retired }] : [];
  }));
  return all.flat();
}

const IDS = ["a", "b", "c", "d"];

export const change = mutation(async (ctx) => {
  const id = pick(...IDS), add = () => (carts.add(ctx, id, pick("x", "y")), sums.add(ctx, id, 1), adds.add(ctx, id, 1));
  pick(
    add,
    add,
    () => (IS_SECOND ? (carts.retire(ctx, id), retirements.add(ctx, `cart ${id}`, 1)) : carts.clear(ctx, id)),
    () => [carts, sums].forEach((family) => family.clear(ctx, id, { at: ctx.now() + 86_400_000 })),
    () => Math.random() < 0.05 && (sums.retire(ctx, id), retirements.add(ctx, `sum ${id}`, 1)),
  )();
  if (!IS_SECOND) await dawdle(ctx);
  return wrongKeys(ctx, [id]);
});

export const look = query((ctx) => wrongKeys(ctx, IDS));
export const wholeLine = query(async (ctx) => (await line.newest(ctx, "", 100_000)).toReversed());
