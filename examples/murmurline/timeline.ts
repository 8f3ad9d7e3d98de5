// Filling a timeline, however much of it is hidden.
import type { QueryContext } from "hence";
import { newestFor } from "./delivery";
import type { Item } from "./items";
import { CANDIDATES } from "./state";

export const PAGE = 20;
/** Nearly always enough. Only when it is not are all the candidates fetched. */
const FIRST_LOOK = 25;

/** `show` turns a few ids into the items that the user may see. */
export async function fillTimeline(ctx: QueryContext, user: string, show: (ids: string[]) => Promise<Item[]>, below?: string) {
  for (let depth = FIRST_LOOK; ; depth = CANDIDATES) {
    const ids = await newestFor(ctx, user, depth, below);
    const items = await show(ids.slice(0, PAGE));
    for (let next = PAGE; items.length < PAGE && next < ids.length; next += PAGE) {
      const more = await show(ids.slice(next, next + PAGE));
      items.push(...more.slice(0, PAGE - items.length));
    }
    if (items.length === PAGE || ids.length < depth || depth === CANDIDATES) return items;
  }
}
