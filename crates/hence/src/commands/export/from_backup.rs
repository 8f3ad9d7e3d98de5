//! An export from a backup. It needs no cluster, so no failure there can end it, and any number of commands can share it.

use anyhow::{Context, Result};
use hence_backup::Plan;
use hence_wire::message::replicate::Receipt;
use itertools::Itertools;

use super::{Draft, Export, MAX_THREADS, Written, finish_part, thread_count};
use crate::cluster::in_parallel;
use crate::commands::backup::Location;
use crate::commands::logs::date;
use crate::commands::rebuilt::Scratch;
use crate::commands::restore::{check_latest, cut_at, share};
use crate::terminal::spinner;

const RECEIPTS_AT_ONCE: usize = 1 << 16;

pub fn write(export: &Export, from: &str) -> Result<Written> {
    let backup = Location::new(from, None)?.open()?;
    let latest = backup.window()?.latest;
    let cut = match export.at {
        Some(date_ms) => cut_at(&backup, date_ms, export.occurrence)?,
        None => check_latest(&backup, latest.date_ms).map(|()| latest.time)?,
    };
    let plan = backup.plan(cut, &share(export.part)?)?;
    let (mut draft, (part, _)) = (Draft::new(export, &plan.map)?, export.part.unwrap_or_default());
    let date_ms = export.at.unwrap_or(latest.date_ms);
    let now = backup.time_at(cut, date_ms)?;
    draft.reach(now);
    draft.rewind(cut);
    let rebuilt = Scratch::default().rebuild(draft.scratch.path(), &plan)?;
    let rows = &rebuilt.rows;

    let _spinner = spinner("Exporting");
    // No two parts' files have one name, so they can be put in one folder.
    let shares = Vec::from_iter((part as usize * MAX_THREADS..).zip(rows.whole().divide(thread_count())));
    let written = in_parallel(&shares, |(number, share)| {
        let mut lines = draft.begin_part(*number)?;
        rows.export(share.clone(), now, &mut lines)?;
        finish_part(lines)
    });
    let summaries = written.into_iter().collect::<Result<Vec<_>>>().context("nothing was exported")?;
    if part == 0 {
        draft.write_used_keys(|write| read_receipts(&plan, write))?;
    }
    let when = date(hence_causal::Time::from_millis(date_ms));
    Ok((draft, summaries.iter().flatten().map(|it| it.keys).sum(), vec![format!("They are as at {when}")]))
}

fn read_receipts(plan: &Plan, take: &mut dyn FnMut(&[Receipt]) -> Result<()>) -> Result<()> {
    let receipts = (0..).take(plan.map.ledgers.len()).flat_map(|ledger| plan.receipts(ledger));
    let chunks = receipts.chunks(RECEIPTS_AT_ONCE);
    chunks.into_iter().try_for_each(|chunk| take(&chunk.collect::<Result<Vec<_>, _>>()?))
}
