//! Gives fresh random numbers to the packages that would take them from a generator or a counter at their top level,
//! and keeps chance out of that top level.
//!
//! A mend applies to a file only if all its places are found. Any other version is left as it is.

use std::borrow::Cow;

/// Code that takes a counter's value and gives the one to go on from, which differs between calls. It is for the names that a
/// package generates, whose counters every plain use advances. An executor of level 1's release lacks the global.
macro_rules! counting_from {
    ($before:literal, $count:literal, $after:literal) => {
        concat!(
            $before,
            "(typeof __henceCountFrom === 'function' ? __henceCountFrom : Number)(",
            $count,
            ")",
            $after
        )
    };
}

const ARK_SCOPES: &[(&str, &str)] = &[(
    "${anonymousScopeCount++}",
    counting_from!("${anonymousScopeCount = ", "anonymousScopeCount", ", anonymousScopeCount++}"),
)];

/// A package's folder, and the texts that are replaced in its files.
const MENDS: &[(&str, &[(&str, &str)])] = &[
    (
        "node_modules/chance/",
        &[(
            "return this.mt.random(this.seed);",
            "return this.seed === undefined ? Math.random() : this.mt.random();",
        )],
    ),
    (
        "node_modules/@faker-js/faker/",
        &[
            (
                ";return{next(){return ",
                ";let $seeded=arguments[0]!==void 0;return{next(){return!$seeded?Math.random():",
            ),
            (".nextF32()},seed(e){", ".nextF32()},seed(e){$seeded=!0;"),
            (".nextF53()},seed(e){", ".nextF53()},seed(e){$seeded=!0;"),
        ],
    ),
    // Each v1 or v6 takes a new random node and clock sequence.
    (
        "node_modules/uuid/",
        &[("updateV1State(_state, now, rnds);", "const _state = updateV1State({}, now, rnds);")],
    ),
    (
        "node_modules/lunr/",
        &[("this.id = lunr.TokenSet._nextId", "this.id = Math.random()"), ("lunr.TokenSet._nextId += 1", "")],
    ),
    // Only the scope that all of an instance's schemas share has a `_scope`.
    (
        "node_modules/ajv/",
        &[("${ng.index++}", counting_from!("${this._scope && (ng.index = ", "ng.index", "), ng.index++}"))],
    ),
    ("node_modules/nunjucks/", &[("'hole_' + sym++", counting_from!("sym = ", "sym", ", 'hole_' + sym++"))]),
    ("node_modules/nunjucks/", &[(r#""hole_"+s++"#, counting_from!(" s=", "s", r#","hole_"+s++"#))]),
    // Version 3, and then the parts of version 2.
    ("node_modules/arktype/", ARK_SCOPES),
    (
        "node_modules/arktype/",
        &[(
            "(nodeCountsByPrefix[prefix] ?? 0) + 1",
            counting_from!("", "nodeCountsByPrefix[prefix] ?? 0", " + 1"),
        )],
    ),
    (
        "node_modules/arktype/",
        &[("count = nameCounts[baseName] ?? 0", counting_from!("count = ", "nameCounts[baseName] ?? 0", ""))],
    ),
    (
        "node_modules/arktype/",
        &[(
            "index = scopeCount++",
            counting_from!("index = (scopeCount = ", "scopeCount", ", scopeCount++)"),
        )],
    ),
    ("node_modules/@ark/schema/", ARK_SCOPES),
    (
        "node_modules/@ark/schema/",
        &[(
            "nodeCountsByPrefix[prefix] ??= 0",
            counting_from!("nodeCountsByPrefix[prefix] = ", "nodeCountsByPrefix[prefix] ?? 0", ""),
        )],
    ),
    (
        "node_modules/@ark/util/",
        &[(
            "${nameCounts[name]++}",
            counting_from!("${nameCounts[name] = ", "nameCounts[name]", ", nameCounts[name]++}"),
        )],
    ),
    // It would time the calls of two helpers, so as to skip them when they are frequent.
    ("node_modules/lodash", &[("function shortOut(func) {", "function shortOut(func) { return func;")]),
    (
        "node_modules/lodash/",
        &[("(n){var t=0,r=0;return function(){var e=", "(n){return n;var t=0,r=0;return function(){var e=")],
    ),
    // Versions 7, and then 5 and 6. All 64 bits after an id's time become random.
    (
        "node_modules/bson/",
        &[
            ("ObjectId.index = (ObjectId.index + 1) % 0x1000000", RANDOM_INDEX),
            ("ObjectId.PROCESS_UNIQUE ??= ", ""),
            ("this.PROCESS_UNIQUE ??= ", ""),
        ],
    ),
    (
        "node_modules/bson/",
        &[
            ("ObjectId.index = (ObjectId.index + 1) % 0xffffff", RANDOM_INDEX),
            ("if (PROCESS_UNIQUE === null) {", "let PROCESS_UNIQUE; {"),
        ],
    ),
    // Nothing reads the counter now, and an index's function may not reach a random number.
    ("node_modules/bson/", &[("this.index = Math.floor(Math.random() * 0x1000000)", "this.index = 0")]),
    (
        "node_modules/bson/",
        &[("ObjectId.index = Math.floor(Math.random() * 0xffffff)", "ObjectId.index = 0")],
    ),
];

const RANDOM_INDEX: &str = "Math.floor(Math.random() * 0x1000000)";

pub fn mend<'a>(name: &str, text: &'a str) -> Cow<'a, str> {
    let fits = |(folder, places): &&(&str, &[(&str, &str)])| {
        name.contains(folder) && places.iter().all(|(old, _)| text.contains(old))
    };
    let places = MENDS.iter().filter(fits).flat_map(|(_, places)| *places);
    places.fold(text.into(), |text, (old, new)| text.replace(old, new).into())
}
