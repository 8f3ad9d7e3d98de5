// An app whose functions take a stated time. The simulator charges the executor for each `spend`.
import { query, mutation, register, counter } from "hence";

const cells = register("cells");
const reactions = counter("reactions");

const spend = (micros) => console.debug(micros);
const keys = (prefix, count) => Array.from({ length: count }, (_, index) => `${prefix}/${index}`);

// A user who is not cached misses eleven keys, in two trips.
export const page = query(async (ctx, { user }) => {
  spend(100);
  await cells.get(ctx, `${user}`);
  await cells.getMany(ctx, keys(user, 10));
  spend(400);
});

export const react = mutation(async (ctx, { user }) => {
  spend(500);
  reactions.add(ctx, `${user}`, 1);
});

export const compute = query(async () => spend(3000));

export const leaf = query(async () => spend(100));

export const fanOut = query(async (ctx) => {
  await Promise.all(Array.from({ length: 500 }, () => ctx.call(leaf, {})));
});

// Nothing that this reads is ever cached.
export const scan = query(async (ctx, { nonce }) => {
  spend(100);
  await cells.getMany(ctx, keys(`scan${nonce}`, 100));
});

export const audit = query(async (ctx) => {
  await cells.getMany(ctx, keys("audit", 4000));
});

export const peek = query(async (ctx, { nonce }) => {
  spend(100);
  await cells.getMany(ctx, keys(`peek${nonce}`, 10));
});

// With these two, one executor stands for all of a machine's.
export const timeline = query(async (ctx, { user }) => {
  spend(5);
  await cells.get(ctx, `${user}`);
  await cells.getMany(ctx, keys(user, 10));
  spend(15);
});

export const thread = query(async (ctx, { user }) => {
  spend(15);
  await cells.get(ctx, `replies${user}`);
});
