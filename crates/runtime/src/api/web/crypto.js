"use strict";
(natives) => {
  const SHA_2 = ["SHA-256", "SHA-384", "SHA-512"], HASHES = ["SHA-1", ...SHA_2];
  const HASH_OF_CURVE = { "P-256": "SHA-256", "P-384": "SHA-384" };
  /** The fields of each algorithm's JWK. A public key has those before `d`. */
  const RSA = { kty: "RSA", fields: ["n", "e", "d", "p", "q", "dp", "dq", "qi"] };
  const JWKS = {
    HMAC: { kty: "oct", fields: ["k"], prefix: "HS" },
    "RSASSA-PKCS1-v1_5": { ...RSA, prefix: "RS" },
    "RSA-PSS": { ...RSA, prefix: "PS" },
    ECDSA: { kty: "EC", fields: ["x", "y", "d"] },
    Ed25519: { kty: "OKP", fields: ["x", "d"] },
  };
  const SIGNERS = Object.keys(JWKS);
  const USAGES = { secret: ["sign", "verify"], private: ["sign"], public: ["verify"], PBKDF2: ["deriveKey", "deriveBits"] };

  /** @returns {never} */
  function fail(name, message) {
    throw new DOMException(message, name);
  }

  /** The standard spelling of an algorithm's name. */
  function nameOf(algorithm, known) {
    const name = Object(algorithm) === algorithm ? algorithm.name : algorithm;
    if (name === undefined) throw new TypeError(`an algorithm is missing: one of ${known.join(", ")}`);
    const found = known.includes(name) ? name : known.find((it) => it.toUpperCase() === `${name}`.toUpperCase());
    return found ?? fail("NotSupportedError", `functions have no ${name} here, only ${known.join(", ")}`);
  }

  function count(name, value) {
    if (!(value >= 0 && value < 2 ** 32)) throw new TypeError(`${name} must be a number, from 0 to 2 ** 32 - 1`);
    return Math.trunc(value);
  }

  /** What a key is for. One of a pair has a `pair`, which is its type among the natives. */
  function purposeOf(algorithm, known) {
    const name = nameOf(algorithm, known);
    if (name === "Ed25519") return { name, pair: name, crv: name, hash: "SHA-512" };
    if (name.startsWith("RSA")) return { name, pair: "RSA", hash: nameOf(algorithm.hash, SHA_2) };
    if (name !== "ECDSA") return { name, hash: name === "HMAC" ? nameOf(algorithm.hash, HASHES) : undefined };
    const crv = nameOf(algorithm.namedCurve, Object.keys(HASH_OF_CURVE));
    return { name, pair: crv, crv, hash: HASH_OF_CURVE[crv] };
  }

  /** A key's `algorithm`. */
  function describe({ name, pair, hash, parts }) {
    if (name === "HMAC") return { name, hash: { name: hash }, length: 8 * parts[0].length };
    if (pair !== "RSA") return name === "ECDSA" ? { name, namedCurve: pair } : { name };
    const modulus = parts[0];
    const modulusLength = 8 * modulus.length + 24 - Math.clz32(modulus[0]);
    return { name, modulusLength, publicExponent: parts[1].slice(), hash: { name: hash } };
  }

  const algOf = ({ name, hash }) => JWKS[name].prefix && JWKS[name].prefix + hash.slice("SHA-".length);

  /** What a `CryptoKey` hides. */
  let open;

  class CryptoKey {
    #key;

    static {
      open = (it) => {
        if (Object(it) !== it || !(#key in it)) throw new TypeError("the key must be a CryptoKey");
        return it.#key;
      };
    }

    constructor(permit, key) {
      if (permit !== natives) throw new TypeError("Illegal constructor");
      this.#key = key;
    }

    get type() { return this.#key.type; }
    get extractable() { return this.#key.extractable; }
    get algorithm() { return describe(this.#key); }
    get usages() { return [...this.#key.usages]; }
    get [Symbol.toStringTag]() { return "CryptoKey"; }
  }

  function makeKey(purpose, parts, extractable, wanted) {
    const type = !purpose.pair ? "secret" : parts.length === JWKS[purpose.name].fields.length ? "private" : "public";
    const usages = [...new Set(wanted)], allowed = USAGES[purpose.name] ?? USAGES[type];
    if (usages.some((it) => !allowed.includes(it)) || (!usages.length && type !== "public")) {
      fail("SyntaxError", `the usages of this key must be among ${allowed.join(", ")}`);
    }
    if (purpose.name === "PBKDF2" && extractable) fail("SyntaxError", "a key for PBKDF2 cannot be extractable");
    if (purpose.name === "HMAC" && !parts[0].length) fail("DataError", "a key for HMAC cannot be empty");
    const fault = purpose.pair && natives.faultOfKey(purpose.pair, parts);
    if (fault) fail(fault[0], fault[1]);
    return new CryptoKey(natives, { ...purpose, parts, type, usages, extractable: !!extractable });
  }

  function readJwk(purpose, jwk, extractable, usages) {
    const { kty, fields } = JWKS[purpose.name], alg = algOf(purpose);
    const expect = (holds, field) => holds || fail("DataError", `the JWK's "${field}" does not suit this key`);
    expect(jwk.kty === kty, "kty");
    expect(!purpose.crv || jwk.crv === purpose.crv, "crv");
    expect(!alg || (jwk.alg ?? alg) === alg, "alg");
    expect(!usages.length || (jwk.use ?? "sig") === "sig", "use");
    expect(usages.every((it) => jwk.key_ops?.includes(it) ?? true), "key_ops");
    expect(jwk.ext !== false || !extractable, "ext");
    return (purpose.pair && jwk.d === undefined ? fields.slice(0, fields.indexOf("d")) : fields).map((field) => {
      try {
        // @ts-expect-error: the engine is newer than the types.
        const bytes = Uint8Array.fromBase64(jwk[field].replaceAll("-", "+").replaceAll("_", "/"));
        // Some issuers of keys put a zero before a number.
        return kty === "RSA" ? bytes.slice(bytes.findIndex(Boolean)) : bytes;
      } catch {
        return expect(false, field);
      }
    });
  }

  function readParts(format, purpose, data) {
    const { name, pair, crv } = purpose;
    if (pair && (format === "spki" || format === "pkcs8")) {
      return natives.readKey(pair, data, format === "pkcs8") ?? fail("DataError", `this is no ${pair} key in ${format}`);
    }
    if (format !== "raw" || (pair && !crv)) fail("NotSupportedError", `a key for ${name} has no format ${format}`);
    const bytes = natives.copy(data), middle = (bytes.length + 1) / 2;
    if (name !== "ECDSA") return [bytes];
    return bytes[0] === 4 ? [bytes.slice(1, middle), bytes.slice(middle)] : fail("DataError", "the point must be uncompressed");
  }

  function writeJwk(key) {
    const { kty, fields } = JWKS[key.name], alg = algOf(key);
    const numbers = key.parts.map((part, at) => [fields[at], part.toBase64({ alphabet: "base64url", omitPadding: true })]);
    return { key_ops: [...key.usages], ext: true, kty, ...Object.fromEntries(numbers), ...(alg ? { alg } : { crv: key.crv }) };
  }

  /** Opens a key, if it may be used so. */
  function use(algorithm, known, cryptoKey, usage) {
    const name = nameOf(algorithm, known), key = open(cryptoKey);
    if (key.name !== name || !key.usages.includes(usage)) fail("InvalidAccessError", `the key is not one to ${usage} with ${name}`);
    if (name === "ECDSA") nameOf(algorithm.hash, [key.hash]);
    if (name === "RSA-PSS" && `SHA-${8 * count("saltLength", algorithm.saltLength)}` !== key.hash) {
      fail("NotSupportedError", "saltLength must be the length of the hash");
    }
    return key;
  }

  function derive(algorithm, cryptoKey, bits, usage) {
    const key = use(algorithm, ["PBKDF2"], cryptoKey, usage);
    const hash = nameOf(algorithm.hash, HASHES), rounds = count("iterations", algorithm.iterations);
    if (!rounds) fail("OperationError", "iterations must be at least 1");
    if (count("length", bits ?? 1) % 8) fail("OperationError", "length must be a multiple of 8");
    return natives.pbkdf2(hash, key.parts[0], algorithm.salt, rounds, bits / 8);
  }

  /** Of a new key for HMAC. By default it fills one block of its hash. */
  function bitsOf(algorithm, { hash }) {
    const bits = count("length", algorithm.length ?? (hash === "SHA-1" || hash === "SHA-256" ? 512 : 1024));
    return bits % 8 ? fail("NotSupportedError", "length must be a multiple of 8") : bits;
  }

  const getRandomValues = natives.getRandomValues.bind(undefined, (array) => {
    if (!ArrayBuffer.isView(array) || !array[Symbol.toStringTag].includes("nt")) {
      fail("TypeMismatchError", "getRandomValues needs a typed array of integers");
    }
    if (array.byteLength > 65536) fail("QuotaExceededError", "getRandomValues gives at most 65,536 bytes");
    return new Uint8Array(array.buffer, array.byteOffset, array.byteLength);
  });

  const subtle = {
    async digest(algorithm, data) { return natives.digest(nameOf(algorithm, HASHES), data).buffer; },

    async sign(algorithm, key, data) {
      const { name, hash, pair, parts } = use(algorithm, SIGNERS, key, "sign");
      return (pair ? natives.sign(hash, name === "RSA-PSS", pair, parts, data) : natives.signHmac(hash, parts[0], data)).buffer;
    },

    async verify(algorithm, key, signature, data) {
      const { name, hash, pair, parts } = use(algorithm, SIGNERS, key, "verify");
      if (!pair) return natives.verifyHmac(hash, parts[0], data, signature);
      return natives.verify(hash, name === "RSA-PSS", pair, parts, data, signature);
    },

    async deriveBits(algorithm, key, bits) { return derive(algorithm, key, bits, "deriveBits").buffer; },

    async deriveKey(algorithm, key, derived, extractable, usages) {
      const purpose = purposeOf(derived, ["HMAC"]);
      return makeKey(purpose, [derive(algorithm, key, bitsOf(derived, purpose), "deriveKey")], extractable, usages);
    },

    async generateKey(algorithm, extractable, [...usages]) {
      const purpose = purposeOf(algorithm, ["HMAC", "ECDSA", "Ed25519"]);
      if (!purpose.pair) {
        return makeKey(purpose, [getRandomValues(new Uint8Array(bitsOf(algorithm, purpose) / 8))], extractable, usages);
      }
      const parts = natives.generateKey(purpose.pair);
      return {
        publicKey: makeKey(purpose, parts.slice(0, -1), true, usages.filter((it) => it === "verify")),
        privateKey: makeKey(purpose, parts, extractable, usages.filter((it) => it !== "verify")),
      };
    },

    async importKey(format, data, algorithm, extractable, [...usages]) {
      const purpose = purposeOf(algorithm, format === "jwk" ? SIGNERS : [...SIGNERS, "PBKDF2"]);
      const parts = format === "jwk" ? readJwk(purpose, data, extractable, usages) : readParts(format, purpose, data);
      if (purpose.name === "HMAC" && algorithm.length !== undefined && bitsOf(algorithm, purpose) !== 8 * parts[0].length) {
        fail("DataError", "the key does not have that length");
      }
      return makeKey(purpose, parts, extractable, usages);
    },

    async exportKey(format, cryptoKey) {
      const key = open(cryptoKey), { type, pair, parts } = key;
      if (!key.extractable) fail("InvalidAccessError", "the key is not extractable");
      if (format === "jwk") return writeJwk(key);
      if (pair && format === (type === "public" ? "spki" : "pkcs8")) return natives.writeKey(pair, parts).buffer;
      if (format !== "raw" || type === "private" || pair === "RSA") fail("InvalidAccessError", `the key has no format ${format}`);
      return Uint8Array.from(key.name === "ECDSA" ? [4, ...parts[0], ...parts[1]] : parts[0]).buffer;
    },
  };

  return { crypto: { getRandomValues, randomUUID: natives.randomUUID, subtle }, CryptoKey };
};
