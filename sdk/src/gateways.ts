/** A gateway that is down gets one call after this long, to see whether it is back. */
const TRY_AGAIN_AFTER_MS = 2000;

/**
 * Chooses gateways by rendezvous hashing: each affinity ranks them in an order of its own. So a user
 * stays where their data is cached, and a lost gateway's users spread over all the others.
 */
export class Gateways {
  readonly #all: Map<string, { name: number; answered: number; downUntil: number }>;
  /** Calls with no affinity stay together, and so share a connection. */
  readonly #ownAffinity = String(Math.random());

  constructor(urls: string[]) {
    // To `URL`, "localhost:7700" has a scheme. It would be retried as a gateway that does not answer.
    if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => typeof url === "string" && url.includes("://"))) {
      throw new TypeError('give the URL of at least one gateway, as in gateways: ["http://127.0.0.1:7700"]');
    }
    this.#all = new Map(urls.map((url) => [url, { name: hash(url), answered: -1, downUntil: 0 }]));
  }

  /**
   * The highest in the ranking that is up and has not been `tried`. When all have been, that is cleared. Only a
   * request that `mayProbe` is used to see whether one is back.
   */
  choose(affinity: string | undefined, tried: Set<string>, mayProbe: boolean): string {
    if (tried.size === this.#all.size) tried.clear();
    const seed = hash(affinity || this.#ownAffinity);
    const now = performance.now();
    let best = { url: "", merit: -1 };
    for (const [url, { name, downUntil }] of this.#all) {
      const merit = stir(seed ^ name) + ((mayProbe ? now : 0) >= downUntil ? 2 ** 32 : 0);
      if (merit > best.merit && !tried.has(url)) best = { url, merit };
    }
    const chosen = this.#all.get(best.url)!;
    if (chosen.downUntil > 0) chosen.downUntil = now + TRY_AGAIN_AFTER_MS;
    return best.url;
  }

  /** Whether it has failed, and not answered since. */
  isSuspect(url: string): boolean {
    return this.#all.get(url)!.downUntil > 0;
  }

  /** `began` is when the attempt did. */
  answered(url: string, began: number): void {
    Object.assign(this.#all.get(url)!, { answered: began, downUntil: 0 });
  }

  /** One call's trouble is not held against a gateway that has served a later one. */
  failed(url: string, began: number): void {
    const gateway = this.#all.get(url)!;
    if (gateway.answered <= began) gateway.downUntil = performance.now() + TRY_AGAIN_AFTER_MS;
  }
}

function hash(text: string): number {
  let word = 0;
  for (let i = 0; i < text.length; i++) word = stir(word + text.charCodeAt(i));
  return word;
}

function stir(word: number): number {
  word = Math.imul(word ^ (word >>> 16), 0x85ebca6b);
  word = Math.imul(word ^ (word >>> 13), 0xc2b2ae35);
  return (word ^ (word >>> 16)) >>> 0;
}
