//! What a bundle's indexes depend on.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_lattice::Text;
use hence_runtime::{Limits, Runtime};
use hence_wire::index::Index;
use hence_wire::message::invoke::Bundle;

use crate::Error;

/// No executor makes this walk, so their limit does not hold for it.
const WALKING_TIME: Duration = Duration::from_secs(60);

/// A bundle's indexes, each with a hash of its reach. Only hashes that one program has made can be compared.
///
/// Each executor runs the top level for itself, so this runs it twice, and fails if an index comes out differently.
pub fn indexes(bundle: &Bundle) -> Result<BTreeMap<Text, Index>, Error> {
    let bundle = Bundle { manifest: None, ..bundle.clone() };
    let run = || {
        let mut runtime = Runtime::load("", &bundle, Limits { cpu: WALKING_TIME, ..Limits::default() })?;
        Ok((runtime.manifest().indexes.clone(), BTreeMap::from_iter(runtime.reaches()?)))
    };
    let ((mut indexes, reaches), (again, reaches_again)) = (run().map_err(Error)?, run().map_err(Error)?);
    for (name, index) in &mut indexes {
        let reach = match reaches.get(name).zip(reaches_again.get(name)) {
            _ if again.get(name) != Some(index) => None,
            Some((reach, again)) => reach.agreed_with(again),
            None => Some(0),
        };
        index.reach.0 = reach.ok_or_else(|| {
            Error(format!(
                "the function of the index {name:?} can reach a time or a random number of the top level. \
                 If a package has taken that, import just the part that the function uses"
            ))
        })?;
    }
    Ok(indexes)
}
