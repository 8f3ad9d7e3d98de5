//! Which changes to an app change its index.

use hence_wire::index::Index;

/// The index of an app with this top level, whose function gives `used`. Each `LEAST` is replaced.
fn index(top_level: &str, used: &str, least: u8, other_code: &str) -> Result<Index, String> {
    let folder = tempfile::tempdir().unwrap();
    let source = format!(
        "import {{ index, query, register }} from 'hence'; {other_code}; {top_level};
        index('all', register('posts'), (zone) => [{{ in: `${{{used}}}` }}]);
        export const one = query(() => 1);"
    );
    for (name, text) in [
        ("index.js", &*source),
        ("late.cjs", "exports.get = () => require('./limits.cjs').least"),
        ("later.cjs", "exports.get = () => require('./limits.mjs').least"),
        ("limits.mjs", "export const least = LEAST"),
        ("limits.cjs", "exports.least = LEAST"),
        (
            "sloppy.cjs",
            "exports.get = function () { return this['rate_' + 'a'] }; exports.above = { f() { return super.valueOf() } }.f",
        ),
    ] {
        std::fs::write(folder.path().join(name), text.replace("LEAST", &least.to_string())).unwrap();
    }
    let (_, manifest) = hence_bundler::bundle(folder.path()).map_err(|error| error.to_string())?;
    Ok(manifest.indexes["all"].clone())
}

const OTHER_CODE: &str =
    "const likes = register('likes'), url = new URL('http://a/'); globalThis.unused = {};
    export const two = query((ctx) => likes.get(ctx, url.href))";

#[test]
fn an_index_changes_with_its_constant_wherever_that_lies_and_not_with_other_code() {
    for (top_level, used) in [
        ("Math.rate_a = LEAST", "Math['rate_' + zone]"),
        ("Number.prototype.rate_a = LEAST", "(0)['rate_' + zone]"),
        ("Object.getPrototypeOf((function* () {})).prototype.n = LEAST", "(function* () {})()[zone]"),
        ("Math.round.digits = LEAST; const it = Math.round", "it[zone]"),
        ("if (LEAST > 1) delete Array.prototype.at", "[].at"),
        ("if (LEAST > 1) Array.prototype.indexOf = String.prototype.indexOf", "[].indexOf(zone)"),
        ("Object.defineProperty(globalThis, 'RATE', { value: LEAST })", "RATE"),
        ("const it = Object.defineProperty({}, 'b', { enumerable: LEAST > 1 })", "Object.keys(it)"),
        ("const it = LEAST > 1 ? Object.freeze({}) : {}", "Object.isFrozen(it)"),
        ("const it = Object.create({ constructor: Object, k: LEAST })", "it.k"),
        ("const { get } = { __proto__: { k: LEAST }, get() { return super.k } }", "get()"),
        ("const it = LEAST > 1 ? Symbol.for('a') : Symbol('a')", "it === Symbol.for('a')"),
        ("const it = new Uint8Array(new ArrayBuffer(4), LEAST, 1)", "it.byteOffset"),
        ("const it = new WeakMap([[Array.prototype, LEAST]])", "it.get(Object.getPrototypeOf([]))"),
        ("const it = new String('a'), { get } = { get() { return this.n } }; it.n = LEAST", "get.call(it)"),
        ("import { get } from './late.cjs'", "get()"),
        ("import { get } from './later.cjs'", "get()"),
    ] {
        let index = |least, other_code| index(top_level, used, least, other_code).unwrap();
        assert_ne!(index(1, ""), index(2, ""), "{top_level}");
        assert!(top_level.contains("import") || index(1, "") == index(1, OTHER_CODE), "{top_level}");
    }
}

#[test]
fn every_global_counts_for_code_that_can_get_the_global_object() {
    for (top_level, used) in [
        ("globalThis[Symbol.for('a')] = LEAST", "globalThis[Symbol.for('a')]"),
        ("globalThis.__rate_a = LEAST; const all = globalThis", "all['__rate_' + zone]"),
        ("globalThis.rate_a = LEAST", "(0, eval)('rate_' + zone)"),
        ("globalThis.rate_a = LEAST", "zone.at.constructor('return rate_' + zone)()"),
        ("globalThis.rate_a = LEAST; import { get } from './sloppy.cjs'", "get()"),
        ("globalThis.rate_a = LEAST; import { above } from './sloppy.cjs'", "above()['rate_' + zone]"),
        (
            "globalThis.rate_a = LEAST; Object.defineProperty(globalThis, 'all', { get() { return this } })",
            "all['rate_' + zone]",
        ),
    ] {
        let index = |least, other_code| index(top_level, used, least, other_code).unwrap();
        assert_ne!(index(1, ""), index(2, ""), "{top_level}");
        assert_eq!(index(1, ""), index(1, "export const two = query(() => 2)"), "{top_level}");
    }
}

#[test]
fn what_cannot_be_read_changes_with_any_code() {
    for (top_level, used) in [("import.meta.k = 1", "import.meta.k"), ("const it = [1].values()", "it")] {
        let index = |other_code| index(top_level, used, 1, other_code).unwrap();
        assert_eq!(index(""), index(""), "{top_level}");
        assert_ne!(index(""), index("export const two = query(() => 2)"), "{top_level}");
    }
}

#[test]
fn chance_is_refused_if_the_function_holds_or_names_it_and_otherwise_hides_no_change() {
    for (top_level, used) in [
        ("const it = new WeakMap([[Math, Math.random()]])", "it.get(Math)"),
        ("Math.seed = Math.random()", "Math.seed"),
    ] {
        assert!(index(top_level, used, 1, "").unwrap_err().contains("random number"), "{top_level}");
    }
    let polyfill = "Object.assign(String.prototype, { [Math.random()]: Math.random(), rate_a: LEAST })";
    let index = |least, other_code| index(polyfill, "''['rate_' + zone]", least, other_code).unwrap();
    assert_eq!(index(1, ""), index(1, OTHER_CODE));
    assert_ne!(index(1, ""), index(2, ""));
}
