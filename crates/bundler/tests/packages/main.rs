//! Common npm packages keep state in their modules. `scripts/audit` installs some, and runs this under the audit.

#[path = "../../../runtime/tests/support/mod.rs"]
mod support;
mod web;

use std::path::Path;
use std::time::Duration;

use hence_runtime::{Limits, Step};
use hence_wire::message::invoke::Outcome;
use support::App;

/// Each function's answer, where `@` stands for its caller's name.
const ANSWERS: [(&str, &str); 11] = [
    ("zodArguments", r#"[{"name":"@","pet":{"kind":"cat","lives":9},"friends":[]},4]"#),
    ("zod", r#"[{"name":"@","tags":[]},["name"],true]"#),
    ("valibot", r#"[{"name":"@"},false]"#),
    ("lodash", r#"["@1","@!",1,"hello @"]"#),
    ("dateFns", r#"["Sunday","Monday"]"#),
    ("immer", r#"[{"names":["@"]},{"names":[]}]"#),
    ("semver", r#"[true,"1.2.4-@.0"]"#),
    ("decimal", r#"["0.33333333333333333333","0.333"]"#),
    ("dataLoader", r#"[["@","shared"],["@","shared"]]"#),
    ("mutex", r#"["@","@"]"#),
    ("limit", r#"["@","@","@"]"#),
];

#[test]
fn no_call_sees_what_another_left_in_a_package() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/packages");
    let (mut bundle, manifest) = hence_bundler::bundle(&folder).unwrap();
    bundle.modules.push(hence_runtime::allowing([String::new()]));
    assert_eq!(manifest.functions.len(), ANSWERS.len());
    let mut app = App::load(&bundle, Limits { cpu: Duration::from_secs(60), ..Limits::default() });
    for (function, answer) in ANSWERS {
        for names in [&["ann", "bob", "cat"][..], &["dan"]] {
            app.host.cached = Some(Default::default());
            let calls = Vec::from_iter(names.iter().map(|name| app.start(function, &format!("{name:?}"))));
            app.host.fetch_missed();
            for ((call, step), name) in calls.into_iter().zip(names).rev() {
                assert_eq!(step, Step::Waiting, "{function}");
                let step = app.runtime.resume(call, &mut app.host);
                let expected = Outcome::Returned(answer.replace('@', name).as_str().into());
                assert_eq!(app.finish(call, step), expected, "{function}");
            }
        }
    }
}

#[test]
fn an_index_may_use_the_whole_of_lodash() {
    let folder = tempfile::tempdir_in(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/packages")).unwrap();
    let index = |other_code: &str| {
        let source = format!(
            "import {{ index, query, register }} from 'hence'; import _ from 'lodash'; import fp from 'lodash/fp.js';
            index('all', register('posts'), (tags) => _.uniq(fp.map(fp.toLower)(tags)).map((tag) => ({{ in: tag }})));
            export const one = query(() => {other_code});"
        );
        std::fs::write(folder.path().join("index.js"), source).unwrap();
        hence_bundler::bundle(folder.path()).unwrap().1.indexes
    };
    assert_eq!(index("1"), index("2"));
}
