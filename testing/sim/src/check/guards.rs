//! Mutations on one guard run as if one at a time: each that is applied saw all those before it.

use std::collections::BTreeMap;

use super::{Model, Verdict};

pub fn check(model: &Model) -> Verdict {
    let mut last_on = BTreeMap::new();
    for (record, saved) in model.saved.iter().enumerate() {
        let program = model.history.program(saved.run);
        let Some(guard) = program.guard else { continue };
        if let Some(last) =
            last_on.insert((guard, program.is_respelt()), record).filter(|&last| !saved.saw.contains(last))
        {
            return Err(format!(
                "on guard {guard}, {} missed {}",
                model.describe(record),
                model.describe(last)
            ));
        }
    }
    Ok(())
}
