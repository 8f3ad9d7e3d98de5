/**
 * A new idempotency key: a UUIDv7. The time in it lets the cluster refuse a retry that comes after
 * it has forgotten the key, where any other key would be applied a second time.
 */
export function newKey(): string {
  return keyDated(Date.now());
}

/** `date` is in Unix milliseconds. */
export function keyDated(date: number): string {
  return uuid(7, date.toString(16).padStart(12, "0"));
}

/** It is a UUID too, as a caller with no credential may send no other key. */
export function undatedKey(): string {
  return uuid(4, randomHex(6));
}

/** A header holds bytes, which gateways read as UTF-8. They take quotes off, so a key that has its own needs another pair. */
export function keyHeader(key: string): string {
  if (/^"[ -~]*"$/.test(key)) return JSON.stringify(key);
  return Array.from(new TextEncoder().encode(key), (byte) => String.fromCharCode(byte)).join("");
}

function uuid(version: number, start: string): string {
  const noise = randomHex(10);
  const variant = "89ab"[parseInt(noise[3], 16) % 4];
  return `${start.slice(0, 8)}-${start.slice(8)}-${version}${noise.slice(0, 3)}-${variant}${noise.slice(4, 7)}-${noise.slice(7, 19)}`;
}

function randomHex(bytes: number): string {
  const random = crypto.getRandomValues(new Uint8Array(bytes));
  return Array.from(random, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
