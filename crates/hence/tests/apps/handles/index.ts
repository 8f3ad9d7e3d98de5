// The app of `end_to_end/guard_changes.rs`.
import { mutation, register } from "hence";

const VERSION: string = "old";
const owners = register<string>("owners");

type Claim = { handle: string; user: string };
const guard = { name: "handle", value: ({ handle }: Claim) => VERSION + handle };

export const computed = mutation({ guard }, async (ctx, { handle, user }: Claim) => {
  if (await owners.get(ctx, handle)) return false;
  console.log(`${VERSION} code finds ${handle} free`);
  for (let lookups = VERSION === "new" ? 0 : 15_000; lookups > 0; lookups--) await owners.get(ctx, ctx.uuid());
  owners.put(ctx, handle, user);
  return true;
});
