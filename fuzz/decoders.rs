//! Runs the target of `hence-decoders` that `TARGET` names. See `scripts/fuzz`.

#![no_main]

use std::sync::LazyLock;

use hence_decoders::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TARGET").unwrap_or_default();
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("set TARGET to one of {:?}", TARGETS.map(|target| target.name)))
});

/// libFuzzer reads its corpus after this.
fn write_examples() {
    for (number, example) in TARGET.examples.iter().enumerate() {
        let path = format!("{}/corpus/{}/example-{number}", env!("CARGO_MANIFEST_DIR"), TARGET.name);
        std::fs::write(path, example).expect("the corpus has a folder");
    }
}

libfuzzer_sys::fuzz_target!(init: write_examples(), |input: &[u8]| (TARGET.run)(input));
