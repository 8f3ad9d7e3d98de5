import type { HenceError } from "./error.js";

/**
 * Each request in flight can leave one token behind, and all go into the next request's header.
 * This keeps that header near 4 KB at worst.
 */
const MAX_IN_FLIGHT = 16;
/** Joined sessions may hold any number of tokens, but proxies and gateways take only so long a header. */
const MAX_HEADER = 6000;

type Send<T> = (tokens: string, all: boolean) => Promise<T>;

/**
 * What one user has seen and written, as the tokens that prove it.
 *
 * Requests that run side by side each bring back a token that knows nothing of the others. Keeping
 * only the last would forget a write, so an answer's token replaces just those that its own request
 * sent, and the gateway joins the rest.
 */
export class Session {
  #tokens = new Set<string>();
  #joins = 0;
  #ending?: HenceError;
  #inFlight = 0;
  #waiting: (() => void)[] = [];

  /** `saved` is an earlier session's `toString()`. */
  constructor(saved = "") {
    this.join(saved);
  }

  /** From now on, sees whatever another session had seen and written when it made `saved`. */
  join(saved: string): void {
    const before = this.#tokens.size;
    for (const token of saved.split(",")) if (token.trim()) this.#tokens.add(token.trim());
    if (this.#tokens.size > before) this.#joins++;
  }

  /** How often `join` has added something. The answer to a request from before may lack it. */
  get joins(): number {
    return this.#joins;
  }

  /** Gives up these tokens, and with them the promise to see what they had seen. */
  forget(tokens: string, why?: HenceError): void {
    for (const token of tokens.split(",")) if (this.#tokens.delete(token) && why) this.#ending = why;
  }

  /** The last refusal that cost it tokens. A call that began before that may depend on what they had seen. */
  get ending(): HenceError | undefined {
    return this.#ending;
  }

  toString(): string {
    return [...this.#tokens].join(",");
  }

  /**
   * Sends one request with the session's tokens, and keeps the token of its answer. If they are too many
   * to be `all` sent, the request must do nothing but have some of them joined.
   */
  async exchange<T extends { token: string | null }>(send: Send<T>): Promise<T> {
    if (this.#inFlight < MAX_IN_FLIGHT) this.#inFlight++;
    else await new Promise<void>((turn) => this.#waiting.push(turn));
    try {
      return await this.exchangeOutOfTurn(send);
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.#inFlight--;
    }
  }

  /** The same, for a request that may wait so long that it must keep no other from its turn. */
  async exchangeOutOfTurn<T extends { token: string | null }>(send: Send<T>): Promise<T> {
    let length = 0;
    const sent = [...this.#tokens].filter((token, i) => (length += token.length + 1) <= MAX_HEADER || i < 2);
    const answer = await send(sent.join(","), sent.length === this.#tokens.size);
    if (answer.token) {
      for (const token of sent) this.#tokens.delete(token);
      this.#tokens.add(answer.token);
    }
    return answer;
  }
}
