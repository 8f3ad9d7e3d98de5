// For the tests of users, schemas, errors, computed guards and secrets.
import { AppError, counter, memo, mutation, query, register } from "hence";

const counts = counter("counts"), owners = register("owners");
const open = { access: "anyone" };

const whoAmI = (ctx) => ctx.user?.id ?? null;
export const key = query(whoAmI);
export const user = query({ access: "user" }, whoAmI);
export const anyone = query(open, whoAmI);
export const internal = query({ access: "internal" }, whoAmI);

const shared = memo((ctx) => [typeof ctx.user, typeof ctx.secret]);
export const context = query(open, async (ctx) => ({
  role: ctx.user.claims.role,
  callees: await Promise.all(["a", "b", "c", "d"].map((affinity) => ctx.call(internal, {}, { affinity }))),
  memo: await shared.get(ctx, ""),
}));

export const add = mutation(open, (ctx, { id }) => (counts.add(ctx, id, 1), [whoAmI(ctx), ctx.uuid()]));
export const count = query(open, (ctx, { id }) => counts.get(ctx, id));
export const limited = mutation({ access: "user", guard: "$user" }, async (ctx) => {
  if ((await counts.get(ctx, ctx.user.id)) >= 5) throw new AppError("too many");
  counts.add(ctx, ctx.user.id, 1);
});

const trimmed = {
  "~standard": {
    validate: async (args) =>
      typeof args?.name === "string"
        ? { value: { name: args.name.trim().toLowerCase() } }
        : { issues: [{ message: "not text", path: [{ key: "name", input: args }, 0], input: 1n }] },
  },
};
async function take(ctx, { name }) {
  if (await owners.get(ctx, name.toLowerCase())) return false;
  owners.put(ctx, name.toLowerCase(), true);
  return true;
}
const lowerCase = { name: "name", value: (args) => args.name.toLowerCase() };
export const takePlain = mutation({ ...open, guard: "name" }, take);
export const takeComputed = mutation({ ...open, guard: lowerCase }, take);
export const takeTrimmed = mutation({ ...open, guard: "name", args: trimmed }, take);
export const callTrimmed = mutation(open, (ctx, args) => ctx.call(takeTrimmed, args));
export const takeThrough = mutation({ ...open, guard: lowerCase }, (ctx, { name, other = name }) =>
  ctx.call(takeComputed, { name: other }, { affinity: name }));
export const byRole = mutation({ access: "user", guard: { name: "role", value: (_, user) => user.claims.role } }, (ctx, args) =>
  ctx.call(add, args));
export const restless = mutation({ guard: { name: "dice", value: () => Math.random() } }, (ctx, args) => ctx.call(add, args));

export const refuse = mutation(open, (ctx, { id }) => {
  counts.add(ctx, id, 1);
  throw new AppError({ nonce: ctx.uuid() });
});
export const relay = mutation(open, (ctx, args) =>
  ctx.call(refuse, args, { affinity: "a" }).catch((error) => [error instanceof AppError, Object.keys(error.data)]));
export const crash = mutation(open, (ctx, { text }) => {
  throw new Error(text);
});

export const reveal = query((ctx, { name }) => ctx.secret(name));
export const revealEverywhere = query((ctx, args) =>
  Promise.all(["a", "b", "c", "d"].map((affinity) => ctx.call(reveal, args, { affinity }))));
export const leak = mutation((ctx, { name }) => {
  console.log("leaking", ctx.secret(name), { value: ctx.secret(name) });
  const key = ctx.secret(name);
  console.log({ body: JSON.stringify({ key }) }, `?${new URLSearchParams({ key })}`, encodeURIComponent(key));
  try {
    JSON.parse(key);
  } catch (error) {
    console.log(`${error}`);
  }
  console.log("x".repeat(4085) + ctx.secret(name));
  throw new Error(`bad key ${ctx.secret(name)}`);
});
