// `node node.js SEED` prints random inputs for each case, with Node's answers. With no seed it answers the case on standard input.
import { readFileSync } from "node:fs";
import { answer, issue } from "./cases.js";

let state = Number(process.argv[2]);
const below = (count) => (state = (state * 48271) % 2147483647) % count;
const one = (...choices) => choices[below(choices.length)];
const some = (count, make) => Array.from({ length: count }, make);
const text = () =>
  some(below(5), () => one(..."aZ09 +&=?#%/\\.:@;,'\"<>{}[]`~!*()-_\t", "é", "中", "😀", "%41", "%2e", "%zz", "%ff", "..", "word")).join("");
const host = () =>
  one("example.com", "WWW.Example.ORG.", "bücher.de", "例え.jp", "xn--nxasmq6b.com", "localhost", "127.0.0.1", "0x7f.1", "1.2.3.256", "[::1]", "[2001:DB8:0::1]", "a_b.c", "", text());
const anyUrl = () =>
  [
    one("https://", "https://", "HTTP://", "http:", " wss://", "ftp://", "postgres://", "mailto:", "", "//"),
    one("", "", "", `${text()}@`, `ada:${text()}@`), host(), one("", "", "", ":443", ":8080", ":", ":65536"),
    ...some(below(3), () => `/${text()}`), one("", `?${text()}`), one("", `#${text()}`),
  ].join("");
const step = () => one(["get", one("a", text())], ["getAll", "a"], ["has", "a", "1"], ["sort"], [one("set", "append", "delete"), one("a", text()), one("1", text())]);
const chunk = () => some(below(5), () => one([below(256)], [0xef, 0xbb, 0xbf], [0xf0, 0x9f], [0x98, 0x80], [0x3d, 0xd8], [0, 0xde], [65])).flat();

// Node 20 departs from the URL Standard in two ways, for schemes that are not the web's. It does not escape a space at the
// end of the path, and it empties a path that `..` should leave as `/`.
function url() {
  const drawn = anyUrl(), path = URL.parse(drawn)?.pathname;
  return path?.endsWith(" ") || (path === "" && /\/(\.|%2e){2}/.test(drawn)) ? url() : drawn;
}

async function draw() {
  return {
    url: some(5000, () => one({ text: url() }, { text: one(url(), text()), base: "https://a.b/c/d?e#f" })),
    setter: some(2000, () => {
      const [part, value] = one(["protocol", one("http", "ws:", "x")], ["hostname", host()], ["host", `${host()}:81`], ["port", one("", "443", "1x", "70000")], ["href", url()], [one("username", "password", "pathname", "search", "hash"), text()]);
      return { text: "https://u:p@a.b:8/c?d#e", part, value };
      // Node 20 drops the port if `host` is given one that is no number, and the standard keeps it.
    }).filter(({ part, value }) => !(part === "host" && /^[^[]*:.*:/.test(value))),
    zod: some(2000, url),
    params: some(1000, () => ({ query: `a=1&${text()}&a=${text()}`, steps: some(4, step) })),
    encode: some(1000, () => ({ units: some(below(6), () => one(below(256), below(65536), 0xd83d, 0xde00)), room: below(12) })),
    decode: some(2000, () => ({ label: one("utf-8", "UTF8", "utf-16le", "utf-16be", "koi8-r", "none"), options: { fatal: !below(4), ignoreBOM: !below(2) }, chunks: some(1 + below(3), chunk) })),
    clone: [null],
    hashes: some(200, () => ({ hash: one("SHA-1", "sha-256", { name: "SHA-384" }, "SHA-512", "MD5"), secret: text().repeat(1 + below(40)), data: text(), iterations: below(50), bits: 8 * (1 + below(150)) })),
    jose: await Promise.all(["RS256", "RS512", "PS256", "ES256", "ES384", "EdDSA"].map((alg) => issue({ alg }))),
    ids: some(50, text),
  };
}

if (state) {
  const cases = Object.entries(await draw()).map(async ([name, inputs]) => ({ name, inputs, answers: await answer(name, inputs) }));
  console.log(JSON.stringify(await Promise.all(cases)));
} else {
  const { name, inputs } = JSON.parse(readFileSync(0, "utf8"));
  console.log(JSON.stringify(await answer(name, inputs)));
}
