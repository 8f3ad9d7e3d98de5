// The app of the seeds that focus on indexes. Each mutation draws its own writes, and each page is compared with a scan of its view.
import { changes, index, map, mutation, query, register } from "hence";

const posts = register("posts"), notes = map("notes", { retirable: true });
const ofPost = (post) => post.tags.map((tag) => ({ in: tag, by: post.at })), ofNote = (note) => [{ in: note.tag, by: note.at }];
const byTag = index("byTag", posts, ofPost), noted = index("noted", notes, ofNote);
changes("out", posts);

const TAGS = ["a", "b", "c"], IDS = Array.from({ length: 10 }, (_, at) => `r${at}`);
const pick = (...choices) => choices[Math.floor(Math.random() * choices.length)];

/** Only a request's last change gives a date, as nothing may follow one that has passed. */
function change(ctx, mayDate) {
  // The first id is busy, and only the last is ever retired.
  const id = pick(IDS[0], pick(...IDS)), tag = pick(...TAGS), at = Math.floor(Math.random() * 1000), family = pick(posts, notes);
  pick(
    () => posts.put(ctx, id, { tags: [...new Set([tag, pick(...TAGS)])], at }),
    () => posts.put(ctx, id, { tags: [tag], at }),
    () => pick(posts.delete, posts.clear)(ctx, id),
    () => notes.put(ctx, id, pick("x", "y", ctx.orderedId()), { tag, at }),
    () => notes.delete(ctx, id, pick("x", "y")),
    () => mayDate && family.clear(ctx, id, { at: ctx.now() + pick(-20_000, 0, at, 3000) }),
    () => family.clear(ctx, id, { at: ctx.now() + 86_400_000 + at }),
    () => at < 100 && notes.retire(ctx, IDS.at(-1)),
  )();
}

/** Every entry that each index should have, as `[in, by, id, field]`, and the posts. All its reads begin at once. */
async function scanAll(ctx) {
  const [values, ...maps] = await Promise.all([posts.getMany(ctx, IDS), ...IDS.map((id) => notes.entries(ctx, id))]);
  const rows = (entries, id, field) => entries.map((entry) => [entry.in, entry.by, id, field]);
  return {
    posts: Object.fromEntries(IDS.map((id, at) => [id, values[at]])),
    byTag: IDS.flatMap((id, at) => (values[at] ? rows(ofPost(values[at]), id) : [])),
    noted: IDS.flatMap((id, at) => maps[at].flatMap(([field, note]) => rows(ofNote(note), id, field))),
  };
}

/** Gives the pages that differ from a scan. `meanwhile` comes after their start, so neither may see its writes. */
async function differences(ctx, meanwhile) {
  const tag = pick(...TAGS), reads = Promise.all([scanAll(ctx), byTag.page(ctx, tag), noted.page(ctx, tag)]);
  meanwhile();
  const [scanned, ...pages] = await reads;
  return [scanned.byTag, scanned.noted].flatMap((rows, at) => {
    const expected = rows.filter((row) => row[0] === tag).sort((a, b) => a[1] - b[1]).map((row) => `${row.slice(1)}`);
    const got = pages[at].items.map(({ id, field, value }) => `${[value.at, id, field]}`);
    return `${got}` === `${expected}` ? [] : [{ tag, got, expected }];
  });
}

export const write = mutation((ctx) => (change(ctx), change(ctx, true), []));
export const writeAndCompare = mutation((ctx) => (change(ctx), differences(ctx, () => change(ctx, true))));
export const compare = query((ctx) => differences(ctx, () => {}));
export const scan = query(scanAll);
