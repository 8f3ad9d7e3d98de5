//! Every cut that a backup offers is whole: it has just the records that the ledgers published up to then, a receipt
//! for each that is still remembered, images from which its log leads there, and code no older than any that wrote to it.

use std::collections::{BTreeMap, BTreeSet};

use hence_backup::{Backup, Error, Plan};
use hence_causal::{Stamp, Time};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::map::CodeId;

use crate::history::{History, IMPORTS, RunId};

type Verdict = Result<(), Box<dyn std::error::Error>>;

/// Checks the window's ends, and each of the `cuts` that can be restored. `versions` numbers the deploys.
pub fn check(backup: &Backup, cuts: &[Time], versions: &BTreeMap<CodeId, u32>, history: &History) -> Verdict {
    let window = backup.window()?;
    backup.audit()?;
    let ends = [window.earliest.time, window.latest.time];
    for &cut in ends.iter().chain(cuts) {
        let plan = match backup.plan(cut, &Span::ALL.into()) {
            Err(Error::Gap { .. } | Error::OutsideWindow { .. }) if !ends.contains(&cut) => continue,
            plan => plan?,
        };
        let verdict = log(&plan, history).and(receipts(&plan, history)).and(code(&plan, versions, history));
        verdict.map_err(|why| format!("at the cut {cut:?}, {why}"))?;
    }
    Ok(())
}

fn published(history: &History, after: Time, cut: Time) -> impl Iterator<Item = (Stamp, RunId)> {
    let all = history.records.iter().map(|(&stamp, &run)| (stamp, run));
    all.filter(move |(stamp, _)| after < stamp.time() && stamp.time() <= cut)
}

fn log(plan: &Plan, history: &History) -> Verdict {
    for image in &plan.images {
        let contents = plan.contents(image)?;
        let bytes: Result<usize, _> = plan.frames(&contents).map(|frame| frame.map(|it| it.len())).sum();
        if bytes? as u64 != contents.bytes {
            return Err(format!("{image:?} lacks some frames").into());
        }
    }
    let oldest = plan.images.iter().map(|image| image.snapshot).min().ok_or("there is no image")?;
    let mut stored =
        plan.records(oldest).map(|record| record.map(|it| it.stamp())).collect::<Result<Vec<_>, _>>()?;
    let steps = history.jobs.iter().flat_map(|jobs| jobs.stamps());
    let steps = steps.filter(|stamp| oldest < stamp.time() && stamp.time() <= plan.cut);
    let requests = published(history, oldest, plan.cut).map(|(stamp, _)| stamp);
    let mut expected = Vec::from_iter(BTreeSet::from_iter(requests.chain(steps)));
    // An import's record may be repeated. The history has the first, under a stamp of its own.
    for record in plan.records(oldest).flatten() {
        let (Some(id), time) = (record.import(), record.stamp().time()) else { continue };
        if !Spans::from_iter(plan.imported(id, time)?.iter().map(|it| it.span)).covers(Span::ALL) {
            return Err(
                format!("an image is from before the import at {time:?}, whose rows are lacking").into()
            );
        }
        stored.retain(|stamp| *stamp != record.stamp());
        expected.retain(|stamp| *stamp != Stamp::new(time, IMPORTS));
    }
    if stored != expected {
        return Err(format!("the log has {stored:?}, and the ledgers published {expected:?}").into());
    }
    Ok(())
}

fn receipts(plan: &Plan, history: &History) -> Verdict {
    for ledger in 0..plan.map.ledgers.len() as u16 {
        let stored = plan.receipts(ledger).collect::<Result<Vec<_>, _>>()?;
        if !stored.is_sorted_by(|a, b| a.time < b.time) || stored.last().is_some_and(|it| it.time > plan.cut)
        {
            return Err(format!("ledger {ledger} has a receipt twice, or one from after it").into());
        }
        let stored = BTreeSet::from_iter(stored.iter().map(|it| (it.time, RunId::of(&it.outcome))));
        let mut expected = published(history, plan.horizon(ledger).forgotten, plan.cut);
        let is_missing = |&(stamp, run): &(Stamp, RunId)| {
            stamp.ledger() == ledger && !stored.contains(&(stamp.time(), Some(run)))
        };
        if let Some((stamp, run)) = expected.find(is_missing) {
            return Err(format!("{run:?} at {stamp:?} has no receipt").into());
        }
    }
    Ok(())
}

fn code(plan: &Plan, versions: &BTreeMap<CodeId, u32>, history: &History) -> Verdict {
    let stored = plan.code().map(|code| code.map(|(_, bundle)| hence_control::code_id(&bundle)));
    let stored = stored.collect::<Result<BTreeSet<_>, _>>()?;
    if stored != plan.map.named_code() {
        return Err("the code is not what the map names".into());
    }
    let newest = stored.iter().map(|id| versions[id]).max();
    for (_, run) in published(history, Time::ZERO, plan.cut) {
        let sent_with = history.code_of_requests.get(&run.request).into_iter().flatten();
        let needed = sent_with.map(|id| versions[id]).min();
        if needed > newest {
            return Err(format!("{run:?} ran deploy {needed:?} or later, and the map has {newest:?}").into());
        }
    }
    Ok(())
}
