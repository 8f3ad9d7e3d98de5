/** The web's globals that functions have. In a project that has the `DOM` library, its types stand instead. */
declare namespace HenceWeb {
  type Members<Own> = typeof globalThis extends { onmessage: any } ? {} : Own;

  type Bytes = ArrayBuffer | ArrayBufferView;
  /** `SHA-1`, `SHA-256`, `SHA-384` or `SHA-512`. */
  type Hash = string | { name: string };
  /** `HMAC`, `RSASSA-PKCS1-v1_5`, `RSA-PSS`, `ECDSA` (on `P-256` or `P-384`), `Ed25519` or `PBKDF2`. */
  type Algorithm = string | { name: string; hash?: Hash; namedCurve?: string; length?: number; saltLength?: number };
  type Derivation = { name: string; hash: Hash; salt: Bytes; iterations: number };
  type Usage = "sign" | "verify" | "deriveBits" | "deriveKey";
  type BinaryFormat = "raw" | "spki" | "pkcs8";
  type JwkText = "kty" | "alg" | "use" | "crv" | "k" | "x" | "y" | "d" | "n" | "e" | "p" | "q" | "dp" | "dq" | "qi";
  type Jwk = { [Field in JwkText]?: string } & { key_ops?: string[]; ext?: boolean };

  interface Key {
    readonly type: "secret" | "private" | "public";
    readonly extractable: boolean;
    readonly algorithm: { name: string };
    readonly usages: Usage[];
  }

  interface Subtle {
    digest(hash: Hash, data: Bytes): Promise<ArrayBuffer>;
    sign(algorithm: Algorithm, key: CryptoKey, data: Bytes): Promise<ArrayBuffer>;
    verify(algorithm: Algorithm, key: CryptoKey, signature: Bytes, data: Bytes): Promise<boolean>;
    /** PBKDF2. A call that asks for many rounds begins again on another thread, where it holds nobody up. */
    deriveBits(algorithm: Derivation, password: CryptoKey, bits: number): Promise<ArrayBuffer>;
    deriveKey(algorithm: Derivation, password: CryptoKey, hmac: Algorithm, extractable: boolean, usages: readonly Usage[]): Promise<CryptoKey>;
    generateKey(algorithm: { name: "HMAC"; hash: Hash; length?: number }, extractable: boolean, usages: readonly Usage[]): Promise<CryptoKey>;
    /** For ECDSA and Ed25519. Keys for RSA can only be imported. */
    generateKey(algorithm: Algorithm, extractable: boolean, usages: readonly Usage[]): Promise<{ publicKey: CryptoKey; privateKey: CryptoKey }>;
    importKey(format: "jwk", key: JsonWebKey, algorithm: Algorithm, extractable: boolean, usages: readonly Usage[]): Promise<CryptoKey>;
    importKey(format: BinaryFormat, key: Bytes, algorithm: Algorithm, extractable: boolean, usages: readonly Usage[]): Promise<CryptoKey>;
    exportKey(format: "jwk", key: CryptoKey): Promise<JsonWebKey>;
    exportKey(format: BinaryFormat, key: CryptoKey): Promise<ArrayBuffer>;
  }

  interface Crypto {
    /** Fills a typed array of integers, of at most 65,536 bytes. */
    getRandomValues<T extends ArrayBufferView>(array: T): T;
    /** A version 4 UUID. */
    randomUUID(): string;
    readonly subtle: Subtle;
  }

  interface Encoder {
    readonly encoding: string;
    encode(text?: string): ReturnType<Uint8Array["slice"]>;
    encodeInto(text: string, target: Uint8Array): { read: number; written: number };
  }

  interface Decoder {
    readonly encoding: string;
    readonly fatal: boolean;
    readonly ignoreBOM: boolean;
    decode(bytes?: Bytes, options?: { stream?: boolean }): string;
  }

  type UrlPart = "href" | "protocol" | "username" | "password" | "host" | "hostname" | "port" | "pathname" | "search" | "hash";
  interface Url extends Record<UrlPart, string> {
    readonly origin: string;
    readonly searchParams: URLSearchParams;
    toJSON(): string;
  }

  interface UrlClass {
    new (url: string | URL, base?: string | URL): URL;
    canParse(url: string | URL, base?: string | URL): boolean;
    parse(url: string | URL, base?: string | URL): URL | null;
  }

  interface Params extends Iterable<[string, string]> {
    readonly size: number;
    get(name: string): string | null;
    getAll(name: string): string[];
    has(name: string, value?: string): boolean;
    append(name: string, value: string): void;
    set(name: string, value: string): void;
    delete(name: string, value?: string): void;
    sort(): void;
    entries(): IterableIterator<[string, string]>;
    keys(): IterableIterator<string>;
    values(): IterableIterator<string>;
    forEach(visit: (value: string, name: string, params: URLSearchParams) => void): void;
  }
}

interface CryptoKey extends HenceWeb.Members<HenceWeb.Key> {}
interface JsonWebKey extends HenceWeb.Members<HenceWeb.Jwk> {}
interface TextEncoder extends HenceWeb.Members<HenceWeb.Encoder> {}
interface TextDecoder extends HenceWeb.Members<HenceWeb.Decoder> {}
interface URL extends HenceWeb.Members<HenceWeb.Url> {}
interface URLSearchParams extends HenceWeb.Members<HenceWeb.Params> {}

declare var crypto: typeof globalThis extends { onmessage: any; crypto: infer T } ? T : HenceWeb.Crypto;
declare var CryptoKey: typeof globalThis extends { onmessage: any; CryptoKey: infer T } ? T : abstract new () => CryptoKey;
declare var TextEncoder: typeof globalThis extends { onmessage: any; TextEncoder: infer T } ? T : new () => TextEncoder;
declare var TextDecoder: typeof globalThis extends { onmessage: any; TextDecoder: infer T }
  ? T
  : new (label?: string, options?: { fatal?: boolean; ignoreBOM?: boolean }) => TextDecoder;
declare var URL: typeof globalThis extends { onmessage: any; URL: infer T } ? T : HenceWeb.UrlClass;
declare var URLSearchParams: typeof globalThis extends { onmessage: any; URLSearchParams: infer T }
  ? T
  : new (init?: string | Record<string, string> | Iterable<readonly string[]>) => URLSearchParams;
declare function structuredClone<T>(value: T, options?: { transfer?: ArrayBuffer[] }): T;
declare function atob(base64: string): string;
declare function btoa(latin1: string): string;
