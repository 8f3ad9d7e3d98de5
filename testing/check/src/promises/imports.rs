//! An import takes effect at one moment, replaces its keys whole, and is like a barrier.
//!
//! Visits are numbered and made one after another. So each generation holds one unbroken run of them, and a
//! page's count and last visit say where that run begins: the moment of the import, on which all must agree.

use rustc_hash::FxHashMap;

use crate::catalog::{Browsing, Outcome, Page};
use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    let (imports, browsings) = (&graph.history.imports, &graph.history.browsings);
    let visits: FxHashMap<i64, &Browsing> =
        browsings.iter().filter_map(|browsing| Some((browsing.visit?, browsing))).collect();
    let mut first_visits = FxHashMap::default();
    let mut sessions = FxHashMap::<usize, &Browsing>::default();
    for browsing in browsings {
        let Page { generations, visits: counts, last } = &browsing.page;
        let mut require = |kept, what: &str| findings.require(kept, || format!("{browsing:?} {what}"));
        let (&[generation], Some(&count)) = (&generations[..], counts.first()) else {
            require(false, "saw a part of an import");
            continue;
        };
        require(counts.iter().all(|&other| other == count), "saw a part of a visit or of an import");
        require((count == 0) == (*last == 0), "saw a part of a visit or of an import");

        let import = imports.iter().find(|import| import.generation == generation);
        let is_due =
            import.is_some_and(|import| import.began <= browsing.ended && import.outcome != Outcome::Aborted);
        require(generation == 0 || is_due, "saw an import that had not begun, or was given up");
        let done =
            imports.iter().filter(|import| import.outcome == Outcome::Done && import.ended < browsing.began);
        require(
            done.map(|import| import.generation).all(|owed| owed <= generation),
            "missed an import that was done",
        );

        if count > 0 {
            let first = last - count + 1;
            let agreed = *first_visits.entry(generation).or_insert(first);
            require(
                first == agreed,
                &format!("has the visits from {first}, where others have them from {agreed}"),
            );
            let is_older =
                |(visit, import): (&&Browsing, &crate::catalog::Import)| visit.ended < import.began;
            require(
                !visits.get(&first).zip(import).is_some_and(is_older),
                "has a visit that the import replaced",
            );
            let saw_import = |visit: &&Browsing| visit.page.generations.contains(&generation);
            require(
                !visits.get(&(first - 1)).is_some_and(saw_import),
                "lacks a visit that had seen the import",
            );
            let saw_later = |visit: &&Browsing| visit.page.generations.iter().any(|&seen| seen > generation);
            require(!visits.get(last).is_some_and(saw_later), "has a visit without the import that it saw");
        }

        if let Some(earlier) = browsing.session.and_then(|session| sessions.insert(session, browsing)) {
            let floor = (earlier.page.generations[0], earlier.visit.unwrap_or(earlier.page.last));
            require((generation, *last) >= floor, &format!("went back from {earlier:?}"));
        }
    }
}
