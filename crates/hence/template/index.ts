import { counter, mutation, query } from "hence";

// A family of keys. Every id in it is a counter of its own.
const visits = counter("visits");

export const visit = mutation(async (ctx, { name }: { name: string }) => {
  visits.add(ctx, name, 1);
  console.log(`${name} is here`);
  return `Hello, ${name}! This is visit ${await visits.get(ctx, name)}.`;
});

export const count = query(async (ctx, { name }: { name: string }) => visits.get(ctx, name));
