// The app that the scenarios call.
import { counter, mutation, query, register, set } from "hence";

const text = register<string>("text");
const total = counter("total");
const members = set("members");
const links = counter("links");

const LINKS = 10;
/** Each deploy of a rollout has another. */
const VERSION = 0;

/** Made as the app loads, so it tells one executor process from all others. */
const executor = String(Math.random());

export const touch = mutation(async (ctx, { id, amount }: { id: string; amount: number }) => {
  text.put(ctx, `${id}/register`, "x".repeat(198));
  total.add(ctx, `${id}/counter`, amount);
  members.add(ctx, `${id}/set`, ctx.uuid());
  members.add(ctx, `${id}/contested`, "m");
  return executor;
});

export const touches = query(async (ctx, { id }: { id: string }) => total.get(ctx, `${id}/counter`));

export const ponder = mutation(async (ctx, { spins }: { spins: number }) => {
  for (let spin = 0; spin < spins; spin++);
  total.add(ctx, "pondered", 1);
});

/** Returns how many were sold before. */
export const buy = mutation({ guard: "item" }, async (ctx, { item, buyer }: { item: string; buyer?: string }) => {
  if (buyer) await text.get(ctx, buyer);
  const sold = await total.get(ctx, item);
  total.add(ctx, item, 1);
  return sold;
});

export const version = query(async () => VERSION);

// A chain is ten counters, each visited by a function on another executor. `raise` adds one to all
// of them, so in any whole snapshot they are equal.
type Walk = { chain: number; link: number; spins: number; version?: number };

export const raise: any = mutation(async (ctx, walk: Walk) => {
  links.add(ctx, name(walk), 1);
  return onward(ctx, raise, walk);
});

export const look: any = query(async (ctx, walk: Walk) => onward(ctx, look, walk));

function name({ chain, link }: Walk) {
  return `${chain}/${link}`;
}

/** Reads this link before or after the rest, by turns, so that reads are far apart in time. */
async function onward(ctx: any, self: any, walk: Walk): Promise<number[]> {
  if ((walk.version ?? VERSION) !== VERSION) throw new Error("one request ran two versions of the code");
  const early = walk.link % 2 === 0 ? await links.get(ctx, name(walk)) : undefined;
  for (let spin = 0; spin < walk.spins; spin++);
  const next = { ...walk, link: walk.link + 1, version: VERSION };
  const rest = next.link < LINKS ? await ctx.call(self, next, { affinity: name(next) }) : [];
  return [early ?? (await links.get(ctx, name(walk))), ...(rest as number[])];
}
