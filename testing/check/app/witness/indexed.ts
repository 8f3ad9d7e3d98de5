// Indexes, and a scan to compare them with. Only the neighbour has these, so that imports into the witness build nothing.

import { index, map, memo, mutation, query, register, type IndexPage, type MutationContext, type ReadContext } from "hence";

type Post = { tags: string[]; at: number };

const posts = register<Post>("posts");
const liked = map<number>("liked");
const tagsOf = (post: Post) => post.tags;
const byTag = index("byTag", posts, (post) => tagsOf(post).map((tag) => ({ in: tag, by: [post.at] })));
const likers = index("likers", liked, (at, _user, post) => [{ in: post, by: [at] }]);

/** A method's name, and its arguments after `ctx`. */
type Step = [family: "posts" | "liked", method: string, id: string, ...rest: unknown[]];

function apply(ctx: MutationContext, steps: Step[]) {
  const emptied = new Set<string>();
  for (const [name, method, id, ...rest] of steps) {
    const family: any = { posts, liked }[name];
    // Only a clear may follow a date that has passed.
    if (emptied.delete(`${name}/${id}`)) family.clear(ctx, id);
    family[method](ctx, id, ...rest);
    if (method === "clear" && rest[0] && (rest[0] as { at: number }).at <= ctx.now()) emptied.add(`${name}/${id}`);
  }
}

const IDS = Array.from({ length: 12 }, (_, at) => `r${String(at).padStart(2, "0")}`);
const LISTS = ["a", "b", "c"];

async function pages(ctx: ReadContext, from: typeof byTag | typeof likers, list: string, options: IndexPage) {
  const ids: string[] = [];
  for (let after: string | null = null; ; ) {
    const page: { items: { id: string }[]; next: string | null } = await from.page(ctx, list, { ...options, after });
    ids.push(...page.items.map((item) => item.id));
    if (!(after = page.next)) return ids;
  }
}

const remembered = memo((ctx, list: string) => pages(ctx, byTag, list, { limit: 3 }));

/** Gives the pages that differ from a scan of the same view, and how many records the scan found. */
async function compare(ctx: ReadContext) {
  const wrong: unknown[] = [];
  let found = 0;
  const all = await posts.getMany(ctx, IDS);
  for (const list of LISTS) {
    const tagged = all.map((post) => (post && tagsOf(post).includes(list) ? post.at : undefined));
    const times = await Promise.all(IDS.map((id) => liked.get(ctx, id, list)));
    for (const [from, places] of [[byTag, tagged], [likers, times]] as const) {
      const scan = IDS.flatMap((id, n) => (places[n] === undefined ? [] : [{ id, at: places[n] }])).sort((a, b) => a.at - b.at);
      const expect = (what: string, got: string[], rows: typeof scan) =>
        `${got}` === `${rows.map((row) => row.id)}` || wrong.push({ what, list, got, rows });
      found += scan.length;
      expect("up", await pages(ctx, from, list, { limit: 2 }), scan);
      expect("down", await pages(ctx, from, list, { limit: 5, reverse: true, from: -1, to: 2 }), scan.filter(({ at }) => at >= -1 && at < 2).reverse());
      if (from === byTag) expect("memo", await remembered.get(ctx, list), scan);
    }
  }
  return { wrong, found };
}

export const write = mutation((ctx, { steps }: { steps: Step[] }) => apply(ctx, steps));
export const writeAndCompare = mutation((ctx, { steps }: { steps: Step[] }) => (apply(ctx, steps), compare(ctx)));
export const check = query(compare);
export const now = query((ctx) => ctx.now());
export const tagged = query((ctx, { tag }: { tag: string }) => pages(ctx, byTag, tag, { limit: 500 }));
export const liking = query((ctx, { post }: { post: string }) => pages(ctx, likers, post, { limit: 500 }));
