// Murmurline is its own issuer of JWTs: it checks a password, and signs with a key that is one of its secrets.
import { AppError, mutation, query, type QueryContext, type StandardSchema } from "hence";
import { deletedAccounts, listedAccounts, passwords } from "./state";

interface Credentials {
  name: string;
  password: string;
}

const PBKDF2_ROUNDS = 600_000;
const TOKEN_LIFE_S = 24 * 60 * 60;

/** A Standard Schema. An app with packages would take it from zod or the like. */
const credentials: StandardSchema<Credentials, Credentials> = {
  "~standard": {
    validate(value) {
      const { name, password } = Object(value);
      if (typeof name !== "string" || !/^\w{1,32}$/.test(name)) {
        return { issues: [{ path: ["name"], message: "A name has 1 to 32 letters, digits or underscores" }] };
      }
      if (typeof password !== "string" || password.length < 8 || password.length > 256) {
        return { issues: [{ path: ["password"], message: "A password has 8 to 256 characters" }] };
      }
      return { value: { name: name.toLowerCase(), password } };
    },
  },
};

/** The guard goes by what the schema has made of the name, so "Ada" and "ada" cannot both win it. */
export const createAccount = mutation({ access: "anyone", args: credentials, guard: "name" }, async (ctx, { name, password }) => {
  const key = await signingKey(ctx);
  const uses = await Promise.all([passwords.get(ctx, name), deletedAccounts.get(ctx, `@${name}`)]);
  if (uses.some(Boolean)) throw new AppError({ message: "That name is taken" });
  const salt = ctx.uuid();
  passwords.put(ctx, name, { salt, hash: await hash(password, salt) });
  listedAccounts.put(ctx, `@${name}`, true);
  return issueToken(ctx, key, name);
});

export const signIn = query({ access: "anyone", args: credentials }, async (ctx, { name, password }) => {
  const key = await signingKey(ctx);
  const known = await passwords.get(ctx, name);
  if (!known || known.hash !== (await hash(password, known.salt))) {
    throw new AppError({ message: "The name or the password is wrong" });
  }
  return issueToken(ctx, key, name);
});

const utf8 = (text: string) => new TextEncoder().encode(text);
const base64url = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

async function hash(password: string, salt: string) {
  const key = await crypto.subtle.importKey("raw", utf8(password), "PBKDF2", false, ["deriveBits"]);
  const algorithm = { name: "PBKDF2", hash: "SHA-256", salt: utf8(salt), iterations: PBKDF2_ROUNDS } as const;
  return base64url(new Uint8Array(await crypto.subtle.deriveBits(algorithm, key, 256)));
}

/** It throws until the secret is set, so nobody can have passwords hashed where the page is not in use. */
const signingKey = (ctx: QueryContext) =>
  crypto.subtle.importKey("jwk", JSON.parse(ctx.secret("SIGNING_KEY")), "Ed25519", false, ["sign"]);

async function issueToken(ctx: QueryContext, key: CryptoKey, name: string) {
  const user = `@${name}`;
  const claims = { iss: "murmurline", aud: "murmurline", sub: user, exp: Math.floor(ctx.now() / 1000) + TOKEN_LIFE_S };
  const signed = [{ alg: "EdDSA", typ: "JWT" }, claims].map((part) => base64url(utf8(JSON.stringify(part)))).join(".");
  return { user, token: `${signed}.${base64url(new Uint8Array(await crypto.subtle.sign("Ed25519", key, utf8(signed))))}` };
}
