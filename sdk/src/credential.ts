type Token = string | null | undefined;

/** Give a `key` or a `token`. With neither, only functions that are open to anyone can be called. */
export interface CredentialOptions {
  /** From `hence key APP`. It can act as anyone, so keep it out of pages. */
  key?: string;
  /** With a `key`: the id of the user that calls act for. */
  user?: string;
  /** The user's JWT. A function is asked before each attempt, and may give `null` while nobody is signed in. */
  token?: string | (() => Token | Promise<Token>);
}

/** Who one call is from. All its attempts are from the same user, as an idempotency key is each user's own. */
export class Credential {
  /** Whether it must be renewed before it is sent. */
  isSpent: boolean;
  readonly #options: CredentialOptions;
  readonly #onUser: (id: unknown) => void;
  #bearer: Token;
  #subject?: { id: unknown };

  static check({ key, user, token }: CredentialOptions): void {
    if (key !== undefined && token !== undefined) throw new TypeError("give a key or a token, and not both");
    if (user !== undefined && !key) throw new TypeError("only a client with the app's key can act for a user");
    // A header would lose the spaces, and so name someone else.
    // oxlint-disable-next-line no-control-regex -- A header cannot hold these.
    if (user !== undefined && (user === "" || /^ | $|[\0-\x1f\x7f]/.test(user))) {
      throw new TypeError("a user's id cannot be empty, begin or end with a space, or have a control character");
    }
  }

  /** `onUser` is told whose each token is. */
  constructor(options: CredentialOptions, onUser: (id: unknown) => void) {
    Credential.check(options);
    this.#onUser = onUser;
    const { key, token } = (this.#options = options);
    this.isSpent = typeof token === "function";
    this.#bearer = typeof token === "string" ? token : key;
  }

  get isAnonymous(): boolean {
    return !this.#bearer;
  }

  /** Asks for the token, and says whether it is another than before. */
  async renew(): Promise<boolean> {
    const [{ token }, before] = [this.#options, this.#bearer];
    const bearer = typeof token === "function" ? await token() : before;
    const id = subjectOf(bearer);
    this.#onUser(id);
    if (id !== (this.#subject ??= { id }).id) throw new Error("the user has changed since this call began");
    this.#bearer = bearer;
    this.isSpent = false;
    return bearer !== before;
  }

  /** The headers for one attempt. */
  spend(): Record<string, string> {
    const { user, token } = this.#options;
    this.isSpent = typeof token === "function";
    return {
      ...(this.#bearer && { Authorization: `Bearer ${this.#bearer}` }),
      // A header is bytes, each given as one character.
      ...(user && { "Hence-User": String.fromCharCode(...new TextEncoder().encode(user)) }),
    };
  }
}

function subjectOf(jwt: Token): unknown {
  try {
    return JSON.parse(atob(jwt!.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).sub;
  } catch {
    // There is no token, or the gateway will say what is wrong with it.
    return undefined;
  }
}
