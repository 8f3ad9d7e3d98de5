// The simulation's app: an interpreter for the steps of `program.rs`.
//
// Each run draws a nonce, which shapes its writes and its result, so no two attempts are alike.
// The simulator puts the constants `VERSION` and `ORDERS_FEEDS` before this text.
import { query, mutation, memo, register, versions, counter, max, set, map, feed } from "hence";

const families = {
  Marks: register("Marks"),
  Register: register("Register"),
  Versions: versions("Versions"),
  Counter: counter("Counter"),
  Max: max("Max"),
  Set: set("Set"),
  Map: map("Map"),
  Feed: feed("Feed", { keep: 12, ordered: ORDERS_FEEDS }),
};

function read(ctx, family, id, { kind, name, after, limit, reverse }) {
  const page = { after: after ?? undefined, limit, reverse };
  switch (kind) {
    case "Whole": return family.get(ctx, id);
    case "Has": return family.has(ctx, id, name);
    case "Field": return family.get(ctx, id, name);
    case "Size": return family.size(ctx, id);
    case "Members": return family.members(ctx, id, page);
    case "Entries": return family.entries(ctx, id, page);
    case "Newest": return family.newest(ctx, id, limit);
  }
}

// Each memo says which version of the code made it, and the request's time if it was told to look.
const readMemo = memo(async (ctx, { family, id, part, looksAtClock }) => {
  const now = looksAtClock ? ctx.now() : null;
  const value = await read(ctx, families[family], id, part);
  // Half of the ids' numbers are only copied into the result, and the others are looked at too.
  const spelt = typeof value === "number" && id.charCodeAt(id.length - 1) % 2 ? `${value}` : undefined;
  return { version: VERSION, value, spelt, now };
});
const listMemo = memo(async (ctx, all) => ({ version: VERSION, all: await readMemo.getMany(ctx, all) }));

async function readThroughMemos(ctx, { family, ids, part, nested, looksAtClock }) {
  const asked = ids.map((id) => ({ family, id, part, looksAtClock }));
  const list = nested ? await listMemo.get(ctx, asked) : { version: VERSION, all: await readMemo.getMany(ctx, asked) };
  const isOurs = ({ version, now, value, spelt }) =>
    version === VERSION && now === (looksAtClock ? ctx.now() : null) && (spelt === undefined || spelt === `${value}`);
  return list.all.map((one) => (list.version === VERSION && isOurs(one) ? one.value : "another version or time"));
}

function write(ctx, family, id, { kind, name, amount, period, ahead }, value, nonce) {
  switch (kind) {
    case "Put": return family.put(ctx, id, value);
    case "Delete": return family.delete(ctx, id);
    case "Add": return family.add(ctx, id, amount + (nonce % 1000));
    case "Raise": return family.raise(ctx, id, amount + (nonce % 1000));
    case "Insert": return family.add(ctx, id, name);
    case "Remove": return family.remove(ctx, id, name);
    case "RemoveSeen": return family.remove(ctx, id, name, { onlySeen: true });
    case "PutSeen": return family.put(ctx, id, value, { onlySeen: true });
    case "PutField": return family.put(ctx, id, name, value);
    case "DeleteField": return family.delete(ctx, id, name);
    case "Append": return family.append(ctx, id, value);
    case "Clear": return family.clear(ctx, id);
    case "Expire": return family.clear(ctx, id, { at: (Math.floor(ctx.now() / period) + ahead) * period });
  }
}

function call(ctx, run, { callee, affinity, steps }) {
  const options = affinity === null ? {} : { affinity };
  return ctx.call(callees[callee], { run, steps }, options).catch(() => "threw");
}

async function perform(ctx, { run, steps }) {
  const reads = run.version === VERSION && run.now === ctx.now() ? [] : ["another version or time"];
  for (const step of steps) {
    const family = families[step.family];
    const value = `${run.request}.${run.nonce}.${step.tag}` + "-".repeat(step.tag % 100000);
    switch (step.kind) {
      case "Read":
        reads.push(await Promise.all(step.ids.map((id) => read(ctx, family, id, step.part))));
        break;
      case "Memo":
        reads.push(await readThroughMemos(ctx, step));
        break;
      case "Merge":
        reads.push(await families.Feed.mergeNewest(ctx, step.ids, step.limit, { dense: ORDERS_FEEDS }));
        break;
      case "Write":
        if (step.change.kind === "Append" && step.ids.length > 1) family.appendMany(ctx, step.ids, value);
        else for (const id of step.ids) write(ctx, family, id, step.change, value, run.nonce);
        break;
      case "Calls":
        reads.push(await Promise.all(step.calls.map((each) => call(ctx, run, each))));
        break;
      case "Toss":
        reads.push(await perform(ctx, { run, steps: run.nonce % 2 ? step.odd : step.even }));
        break;
      case "Detach":
        perform(ctx, { run, steps: step.steps }).then((late) => reads.push(late));
        break;
      case "Throw":
        throw new Error(`<${run.request}.${run.nonce}>`);
    }
  }
  return reads;
}

async function begin(ctx, { request, steps }) {
  // The nonce tells which guard a run of `Shifting` or `Respelt` had.
  const run = { request, nonce: 3 * Math.floor(Math.random() * 2 ** 38) + (VERSION % 3), version: VERSION, now: ctx.now() };
  const reads = await perform(ctx, { run, steps });
  return { request, nonce: run.nonce, now: run.now, reads: steps.every(isRead) ? abbreviate(reads) : reads };
}

const isRead = (step) => step.kind === "Read";

// An audit can read more than a result may hold. A large value's padding is then given by its length.
function abbreviate(reads) {
  const text = JSON.stringify(reads);
  return text.length < 3 << 20 ? reads : JSON.parse(text.replace(/-{1000,}/g, (run) => `~${run.length}~`));
}

export const Query = query(begin);
export const Mutation = mutation(begin);
export const Barrier = mutation({ barrier: true }, begin);
export const Guarded = mutation({ guard: "guard" }, begin);
// It shares the guards of `Guarded`.
export const Computed = mutation({ guard: { name: "guard", value: (args) => args.guard } }, begin);
// Each deploy changes its guard, so a retry may compute another than the first attempt did.
export const Shifting = mutation({ guard: { name: "shifting", value: (args) => args.shift ?? [args.request, VERSION % 3] } }, begin);
// Each deploy spells its guards anew, and they must still exclude.
export const Respelt = mutation({ guard: { name: "respelt", value: (args) => [args.guard, args.shift?.[1] ?? VERSION % 3] } }, begin);

export const innerQuery = query(perform);
export const innerMutation = mutation(perform);
export const innerBarrier = mutation({ barrier: true }, perform);
const callees = { Query: innerQuery, Mutation: innerMutation, Barrier: innerBarrier };
