// Requests that are within every limit, but put all their weight on one spot. See `src/faults/lopsided.rs`.

import { feed, memo, mutation, query, register, set } from "hence";

const heaps = set("heaps");
const templates = register<string>("templates");
const inboxes = feed<string>("inboxes");

type Many = { id: string; count: number };

const upTo = (count: number) => Array.from({ length: count }, (_, index) => index);
const padded = (number: number) => `${number}`.padStart(6, "0");

export const addOften = mutation((ctx, { id, count }: Many) => {
  for (let add = 0; add < count; add++) heaps.add(ctx, id, "one");
});
export const heapSize = query((ctx, { id }: Many) => heaps.size(ctx, id));

export const addMany = mutation((ctx, { id, count, first }: Many & { first: number }) => {
  for (const index of upTo(count)) heaps.add(ctx, id, padded(first + index));
});

/** Counts the pages of one member that are right. */
export const pageOften = query(async (ctx, { id, count, size }: Many & { size: number }) => {
  const isRight = async (index: number) => {
    const after = (index * 7919) % (size - 1);
    return `${await heaps.members(ctx, id, { after: padded(after), limit: 1 })}` === padded(after + 1);
  };
  return (await Promise.all(upTo(count).map(isRight))).filter(Boolean).length;
});

const card = memo(async (ctx, [id]: [string, number]) => (await templates.get(ctx, id))?.length ?? 0);
export const putTemplate = mutation({ barrier: true }, (ctx, { id, count }: Many) => templates.put(ctx, id, "x".repeat(count)));
export const weighCards = query(async (ctx, { id, count }: Many) =>
  (await card.getMany(ctx, upTo(count).map((index) => [id, index]))).reduce((sum, length) => sum + length, 0));

/**
 * For one `id`, these all have the same XXH3. Two of their words cancel half of its secret, so the words
 * beside those are only added up, and their sum is always the same.
 */
function colliding(id: string, number: number) {
  const digits = [number % 60, Math.floor(number / 60) % 60, Math.floor(number / 3600)];
  const [up, down] = [digits.map((digit) => 48 + digit), digits.map((digit) => 122 - digit)].map((codes) => String.fromCharCode(...codes));
  return `${"a".repeat(16)}${up}\u{43417}\u06c0${"a".repeat(55)}${down}\u1df3g\x1f${id.padEnd(160, "a")}`;
}

export const fanOut = mutation((ctx, { id, count, first }: Many & { first: number }) =>
  inboxes.appendMany(ctx, upTo(count).map((index) => colliding(id, first + index)), "hello"));
export const inboxSizes = query((ctx, { id, numbers }: { id: string; numbers: number[] }) =>
  Promise.all(numbers.map((number) => inboxes.size(ctx, colliding(id, number)))));
