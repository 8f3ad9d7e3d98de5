// Each function changes a package's state and waits for a read, so that other calls run meanwhile.
import { Mutex } from "async-mutex";
import DataLoader from "dataloader";
import { format } from "date-fns/format";
import { setDefaultOptions } from "date-fns/setDefaultOptions";
import { startOfWeek } from "date-fns/startOfWeek";
import Decimal from "decimal.js";
import { counter, memo, query } from "hence";
import { produce } from "immer";
import _ from "lodash";
import pLimit from "p-limit";
import versions from "semver";
import * as v from "valibot";
import { z } from "zod";

const counters = counter("counters");
const wait = (ctx) => counters.get(ctx, "any");

const User = z.object({ name: z.string().min(2), email: z.email().optional(), tags: z.array(z.string()).default(() => []) });
const isUser = memo((ctx, name) => User.safeParse({ name, email: `${name}@example.com` }).success);
export const zod = query(async (ctx, name) => {
  const user = User.parse({ name });
  await wait(ctx);
  return [user, User.safeParse({ name: 1 }).error.issues[0].path, await isUser.get(ctx, name)];
});

// A call runs each of these once, and the load none.
let uses = 0;
const noted = (value) => (uses++, value);
const Pet = z.discriminatedUnion("kind", [z.object({ kind: z.literal("cat"), lives: z.number().default(() => noted(9)) }), z.object({ kind: z.literal("dog") })]);
const Owner = z.object({ name: z.string().refine(noted), pet: Pet, get friends() { return z.array(Owner).default(() => noted([])); } });
const ownerNamed = z.preprocess((name) => noted({ name, pet: { kind: "cat" } }), Owner);
export const zodArguments = query({ args: ownerNamed }, async (ctx, owner) => (await wait(ctx), [owner, uses]));

const Named = v.object({ name: v.pipe(v.string(), v.minLength(2)) });
export const valibot = query(async (ctx, name) => {
  const wasSet = v.getGlobalConfig().lang !== undefined;
  v.setGlobalConfig({ lang: name });
  await wait(ctx);
  return [v.parse(Named, { name: v.getGlobalConfig().lang }), wasSet];
});

const shout = _.memoize((text) => `${text}!`);
export const lodash = query(async (ctx, name) => {
  const early = [_.uniqueId(name), shout(name)];
  await wait(ctx);
  return [...early, shout.cache.size, _.template("hello <%= name %>")({ name })];
});

export const dateFns = query(async (ctx) => {
  const firstDay = () => format(startOfWeek(0), "EEEE"), before = firstDay();
  setDefaultOptions({ weekStartsOn: 1 });
  await wait(ctx);
  return [before, firstDay()];
});

const base = { names: [] };
export const immer = query(async (ctx, name) => {
  const next = produce(base, (draft) => void draft.names.push(name));
  await wait(ctx);
  return [next, base];
});

export const semver = query(async (ctx, name) => {
  const fits = versions.satisfies("1.2.3", "^1.0.0");
  await wait(ctx);
  return [fits, versions.inc("1.2.3", "prerelease", name)];
});

export const decimal = query(async (ctx) => {
  const before = Decimal.div(1, 3);
  Decimal.set({ precision: 3 });
  await wait(ctx);
  return [before, Decimal.div(1, 3)];
});

let current;
const loader = new DataLoader(async (keys) => (await wait(current), keys.map(() => keys)), {
  batchScheduleFn: (dispatch) => Promise.resolve().then(dispatch),
});
export const dataLoader = query((ctx, name) => ((current = ctx), loader.loadMany([name, "shared"])));

const lock = new Mutex();
export const mutex = query((ctx, name) => Promise.all([1, 2].map(() => lock.runExclusive(() => wait(ctx).then(() => name)))));

const oneAtATime = pLimit(1);
export const limit = query((ctx, name) => Promise.all([1, 2, 3].map(() => oneAtATime(() => wait(ctx).then(() => name)))));
