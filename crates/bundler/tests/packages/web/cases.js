// Uses of the web's globals that Node and Hence must answer alike. Each case takes JSON and gives JSON.
import * as jose from "jose";
import { customAlphabet, nanoid } from "nanoid";
import * as uuid from "uuid";
import { z } from "zod";

const { subtle } = crypto;
const hex = (bytes) => Array.from(new Uint8Array(bytes), (it) => it.toString(16).padStart(2, "0")).join("");
const utf8 = (text) => new TextEncoder().encode(text);
const partsOf = (url) =>
  ["href", "origin", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"].map((it) => url[it]);

const cases = {
  url: ({ text, base }) => partsOf(new URL(text, base)),
  setter: ({ text, part, value }) => partsOf(Object.assign(new URL(text), { [part]: value })),
  zod: (text) => [z.url(), z.httpUrl(), z.url({ normalize: true })].map((it) => it.safeParse(text).data ?? null),

  params({ query, steps }) {
    const url = new URL(`https://a/?${query}#b`), params = url.searchParams;
    return steps.map(([method, ...operands]) => [params[method](...operands) ?? null, url.href, [...params], params.size]);
  },

  encode({ units, room }) {
    const text = String.fromCharCode(...units), target = new Uint8Array(room);
    return [hex(utf8(text)), new TextEncoder().encodeInto(text, target), hex(target)];
  },

  decode({ label, options, chunks }) {
    const decoder = new TextDecoder(label, options);
    return chunks.map((chunk, at) => decoder.decode(Uint8Array.from(chunk), { stream: at + 1 < chunks.length })).join("");
  },

  clone() {
    const buffer = Uint8Array.of(1, 2, 3, 4).buffer, sparse = Object.assign([1, , 3], { extra: -0 });
    const it = { buffer, view: new Uint16Array(buffer, 2), sparse, date: new Date(5), pattern: /a/gi, big: Object(2n) };
    Object.assign(it, { map: new Map([[it, new Set([it])]]), error: new RangeError("far", { cause: it }) });
    Object.assign(it, { instance: new (class { own = 1; get inherited() { return 2; } })(), odd: JSON.parse('{"__proto__":1}') });
    const copy = structuredClone(it, { transfer: [buffer] });
    const refusals = [() => {}, Symbol(), new WeakMap(), Promise.resolve(), new Proxy({}, {})].map((value) => {
      try { structuredClone([value]); } catch (error) { return error.name; }
    });
    return [
      [copy !== it, copy.view.buffer === copy.buffer, copy.map.get(copy).has(copy), copy.error.cause === copy, 1 in copy.sparse],
      [buffer.byteLength, [...copy.view], Object.is(copy.sparse.extra, -0), +copy.date, `${copy.pattern} ${copy.big} ${copy.error}`],
      [copy.instance.own, "inherited" in copy.instance, Object.keys(copy.odd), refusals],
    ];
  },

  async hashes({ hash, secret, data, iterations, bits }) {
    const hmac = await subtle.importKey("raw", utf8(secret), { name: "HMAC", hash }, true, ["sign", "verify"]);
    const password = await subtle.importKey("raw", utf8(secret), "PBKDF2", false, ["deriveBits", "deriveKey"]);
    const view = new DataView(utf8(`..${data}`).buffer, 2), derivation = { name: "PBKDF2", hash, salt: view, iterations };
    const tag = await subtle.sign("HMAC", hmac, view);
    return [
      [await subtle.digest(hash, view), tag, await subtle.deriveBits(derivation, password, bits)].map(hex),
      [await subtle.verify("HMAC", hmac, tag, view), await subtle.verify("HMAC", hmac, tag.slice(1), view), hmac.algorithm],
      await subtle.exportKey("jwk", await subtle.deriveKey(derivation, password, { name: "HMAC", hash }, true, ["sign"])),
    ];
  },

  /** Takes what `issue` gave, on either side. */
  async jose({ alg, spki, pkcs8, jwk, token }) {
    const keys = [await jose.importSPKI(spki, alg), await jose.importPKCS8(pkcs8, alg, { extractable: true })];
    const again = await jose.importJWK(jwk, alg, { extractable: true });
    const jwks = jose.createLocalJWKSet({ keys: [await jose.exportJWK(keys[0])] });
    const own = await new jose.SignJWT({ sub: "ada" }).setProtectedHeader({ alg }).sign(again);
    const forged = own.replace(/[^.]*$/, token.split(".")[2]);
    const verdicts = [token, own, forged].map((it) => jose.jwtVerify(it, jwks).then((it) => it.payload, (error) => error.code));
    const forms = [jose.exportSPKI(keys[0]), jose.exportPKCS8(again), ...keys.map(jose.exportJWK)];
    return Promise.all([...verdicts, ...forms, /^(RS|Ed)/.test(alg) && own]);
  },

  ids: (name) => [
    [uuid.v3(name, uuid.v3.URL), uuid.v5(name, uuid.v5.DNS)],
    [uuid.v1(), uuid.v4(), uuid.v7(), crypto.randomUUID()].map(uuid.version),
    [/^[\w-]{21}$/.test(nanoid()), /^[abc]{40}$/.test(customAlphabet("abc", 40)())],
  ],
};

/** What a case gives for each input, or else the name of its error. */
export async function answer(name, inputs) {
  const answers = [];
  for (const input of inputs) answers.push(await (async () => cases[name](input))().catch((error) => `threw ${error.name}`));
  return answers;
}

/** A token, and the keys that it was signed with. Those are new, unless some are given. */
export async function issue({ alg, pkcs8, spki }) {
  const { publicKey, privateKey } = pkcs8
    ? { publicKey: await jose.importSPKI(spki, alg), privateKey: await jose.importPKCS8(pkcs8, alg, { extractable: true }) }
    : await jose.generateKeyPair(alg, { extractable: true });
  const token = await new jose.SignJWT({ sub: "zoë" }).setProtectedHeader({ alg }).sign(privateKey);
  return { alg, token, spki: await jose.exportSPKI(publicKey), pkcs8: await jose.exportPKCS8(privateKey), jwk: await jose.exportJWK(privateKey) };
}
