// A shop that faces the web by itself: it takes a payment provider's webhook, and serves a feed of its sales.
import { counter, feed, register, route } from "hence";

type Sale = { id: string; item: string; at: number };
type Payment = { id: string; type: string; data: { object: { amount: number; metadata: { seller: string; item: string } } } };

const seenEvents = register<true>("seenEvents");
const takings = counter("takings");
const sales = feed<Sale>("sales", { keep: 50 });

/** A signature that is older than this may have been copied. */
const SIGNATURE_LIFE_MS = 5 * 60_000;

/** Checks a header of Stripe's form, `t=SECONDS,v1=HEX`, whose HMAC covers the time and the body. */
async function isSigned(header: string, body: Uint8Array, secret: string, now: number): Promise<boolean> {
  const seconds = /(?:^|,)t=(\d+)/.exec(header)?.[1];
  if (!seconds || Math.abs(now - 1000 * Number(seconds)) > SIGNATURE_LIFE_MS) return false;
  const prefix = new TextEncoder().encode(`${seconds}.`);
  const signed = new Uint8Array(prefix.length + body.length);
  signed.set(prefix);
  signed.set(body, prefix.length);
  const key = await crypto.subtle.importKey("raw", new TextEncoder().encode(secret), { name: "HMAC", hash: "SHA-256" }, false, ["verify"]);
  const checks = Array.from(header.matchAll(/(?:^|,)v1=([0-9a-f]{64})/g), ([, hex]) =>
    crypto.subtle.verify("HMAC", key, Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16)), signed),
  );
  return (await Promise.all(checks)).includes(true);
}

// The provider may send an event again, for days. The guard makes its copies take turns, so only the first finds it new.
export const paid = route.post(
  "/payments",
  { guard: { name: "event", value: ({ text }) => JSON.parse(text).id } },
  async (ctx, { headers, bytes, text }) => {
    if (!(await isSigned(headers["stripe-signature"] ?? "", bytes, ctx.secret("WEBHOOK_KEY"), ctx.now()))) return { status: 401 };
    const { id, type, data }: Payment = JSON.parse(text);
    if (type === "payment_intent.succeeded" && !(await seenEvents.get(ctx, id))) {
      const { seller, item } = data.object.metadata;
      seenEvents.put(ctx, id, true);
      takings.add(ctx, seller, data.object.amount);
      sales.append(ctx, seller, { id, item, at: ctx.now() });
    }
    return { status: 204 };
  },
);

const escape = (text: string) => text.replace(/[<>&"]/g, (character) => `&#${character.charCodeAt(0)};`);

export const rss = route.get("/sellers/:seller/feed.xml", async (ctx, { params: { seller }, headers }) => {
  const items = (await sales.newest(ctx, seller, 20)).map(
    ({ id, item, at }) =>
      `<item><title>${escape(item)}</title><guid isPermaLink="false">${escape(id)}</guid><pubDate>${new Date(at).toUTCString()}</pubDate></item>`,
  );
  const about = `<title>${escape(seller)}</title><link>https://${escape(headers.host ?? "")}/</link><description>Recent sales</description>`;
  return {
    headers: { "Content-Type": "application/rss+xml; charset=utf-8", "Cache-Control": "max-age=60" },
    body: `<?xml version="1.0" encoding="UTF-8"?><rss version="2.0"><channel>${about}${items.join("")}</channel></rss>`,
  };
});

export const myTakings = route.get("/takings", { access: "user" }, async (ctx) => ({
  body: String(await takings.get(ctx, ctx.user.id)),
}));
