//! A whole token is refused as too old only if its request removes a member that two requests have added concurrently.

use super::Verdict;
use super::model::{Edit, Model};
use crate::workload::program::{Change, Step};

pub fn check(model: &Model) -> Verdict {
    let is_refused_in_vain = |&&request: &&usize| {
        !removes_a_contested_member(&model.history.requests[request].program.steps, model)
    };
    match model.history.too_old.iter().find(is_refused_in_vain) {
        Some(request) => Err(format!("request {request} was told that its token is too old")),
        None => Ok(()),
    }
}

fn removes_a_contested_member(steps: &[Step], model: &Model) -> bool {
    steps.iter().any(|step| match step {
        Step::Write { family, ids, change: Change::RemoveSeen { name }, .. } => ids.iter().any(|id| {
            let adds = |edit: &&Edit| matches!(edit.change, Change::Insert { name: added } if added == name);
            let records =
                Vec::from_iter(model.edits_of(*family, id).iter().filter(adds).filter_map(|it| it.record));
            records.windows(2).any(|pair| pair[0] != pair[1] && !model.saved[pair[1]].saw.contains(pair[0]))
        }),
        Step::Calls { calls } => calls.iter().any(|call| removes_a_contested_member(&call.steps, model)),
        Step::Toss { even, odd } => [even, odd].iter().any(|steps| removes_a_contested_member(steps, model)),
        Step::Detach { steps } => removes_a_contested_member(steps, model),
        _ => false,
    })
}
