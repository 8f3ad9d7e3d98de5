//! Random plans, skewed so that a few cells are fought over and the rest go cold.

use fastrand::Rng;

use super::Phase;
use crate::plan::{
    Cell, Change, ELEMENTS, Family, IDS, Look, Part, Plan, SHORT_KEEP, STAY, WRITERS, WritePlan,
};

const FAMILIES: [Family; 7] = [
    Family::Register,
    Family::Versions,
    Family::Counter,
    Family::Max,
    Family::Set,
    Family::Map,
    Family::Feed,
];
const PARTS: [Part; 5] = [Part::Size, Part::Has, Part::Members, Part::Field, Part::Entries];
const NOTES_A_REQUEST: u32 = 400;

/// `written` is how many writes each writer has made.
pub fn read(rng: &mut Rng, room: &str, written: [u32; WRITERS]) -> Plan {
    let hops = *rng.choice(&[0, 0, 0, 0, 1, 1, 2, 3, 9]).expect("there are choices");
    let route = (0..hops).map(|_| rng.u8(..64).to_string()).collect();
    let cells: Vec<_> = (0..rng.usize(2..8)).map(|_| cell(rng)).collect();
    let mut looks: Vec<_> = cells.into_iter().map(|cell| look_at(rng, cell)).collect();
    let writer = rng.usize(..WRITERS);
    looks.push(match rng.bool() {
        true => Look::Edge { writer },
        false => Look::Notes { writer, first: rng.u32(1..=written[writer] + 1), count: 2 },
    });
    if rng.bool() {
        // Mostly where members are coming and going.
        let back = if rng.u8(..4) == 0 { rng.u32(..=written[writer]) } else { rng.u32(..STAY + 10) };
        let (part, number) = (PARTS[rng.usize(..PARTS.len())], (written[writer] + 2).saturating_sub(back));
        looks.push(Look::Crowd { part, writer, number, limit: 1 + (rng.f64().powi(6) * 100.0) as usize });
    }
    rng.shuffle(&mut looks);
    Plan { room: room.to_owned(), route, parallel: rng.bool(), looks, write: None, guard: None }
}

/// The function to call, and its plan.
pub fn write(
    rng: &mut Rng,
    room: &str,
    written: [u32; WRITERS],
    writer: usize,
    phase: Phase,
) -> (&'static str, Plan) {
    let mut plan = read(rng, room, written);
    let function = match rng.u8(..100) {
        0..9 => "guarded",
        9..12 => "alsoGuarded",
        12..15 => "barrier",
        15..30 if phase == Phase::Watching => "barrier",
        _ => "write",
    };
    plan.guard = matches!(function, "guarded" | "alsoGuarded").then(|| format!("{room}/{}", rng.u8(..2)));
    let (number, blind) = (written[writer] + 1, plan.guard.is_none() && rng.u8(..4) == 0);
    let mut changes: Vec<Change> = Vec::new();
    for _ in 0..rng.usize(1..7) {
        let cell = cell(rng);
        let removable = matches!(cell.family, Family::Register | Family::Set | Family::Map);
        let removes = removable && rng.u8(..5) < 2;
        // The effect of these depends on exactly what the request saw, which a blind one does not tell.
        let needs_sight = cell.family == Family::Versions || (cell.family == Family::Set && removes);
        if (blind && needs_sight) || changes.iter().any(|change| change.cell == cell) {
            continue;
        }
        let amount =
            rng.i64(-1000..1000) + if cell.family == Family::Max { i64::from(number) * 100 } else { 0 };
        changes.push(Change { cell, amount, removes });
        plan.looks.push(look_at(rng, cell));
    }
    plan.write = Some(WritePlan {
        writer,
        number,
        changes,
        blind,
        decoys: !blind && rng.u8(..5) == 0,
        refuse_chance: if rng.u8(..10) == 0 { 0.5 } else { 0.0 },
        calls_barrier: rng.u8(..100) == 0,
    });
    (function, plan)
}

/// Plans that between them read all of a room.
pub fn audit(room: &str, written: [u32; WRITERS]) -> Vec<Plan> {
    let keys = (0..IDS).map(|id| {
        let (after, limit) = (None, ELEMENTS.into());
        let feeds = [false, true]
            .map(|short| [Look::Newest { id, limit: SHORT_KEEP, short }, Look::Length { id, short }]);
        let mut looks =
            vec![Look::Register { id }, Look::Versions { id }, Look::Counter { id }, Look::Max { id }];
        looks.extend([
            Look::Size { id },
            Look::Members { id, after, limit },
            Look::Entries { id, after, limit },
        ]);
        looks.extend(feeds.into_iter().flatten());
        looks.push(Look::Newest { id, limit: 500, short: false });
        looks
    });
    let notes = (0..WRITERS).flat_map(|writer| {
        let firsts = (1..=written[writer] + 1).step_by(NOTES_A_REQUEST as usize);
        firsts.map(move |first| {
            let crowd = PARTS.map(|part| Look::Crowd {
                part,
                writer,
                number: first - 1,
                limit: NOTES_A_REQUEST as usize,
            });
            crowd.into_iter().chain([Look::Notes { writer, first, count: NOTES_A_REQUEST }]).collect()
        })
    });
    keys.chain(notes).map(|looks| Plan { room: room.to_owned(), looks, ..Plan::default() }).collect()
}

fn cell(rng: &mut Rng) -> Cell {
    let (family, id) = (FAMILIES[rng.usize(..FAMILIES.len())], (rng.f64().powi(4) * f64::from(IDS)) as u8);
    match family {
        Family::Set | Family::Map => family.element(id, rng.u8(..ELEMENTS)),
        _ => family.key(id),
    }
}

/// One of the ways to read the cell. Each may take its own path through caches and stores.
fn look_at(rng: &mut Rng, Cell { family, id, element }: Cell) -> Look {
    let (after, limit, short) = (rng.u8(..=element).checked_sub(1), rng.usize(1..=SHORT_KEEP), rng.bool());
    match (family, rng.u8(..3)) {
        (Family::Register, _) => Look::Register { id },
        (Family::Versions, _) => Look::Versions { id },
        (Family::Counter, _) => Look::Counter { id },
        (Family::Max, _) => Look::Max { id },
        (Family::Set, 0) => Look::Has { id, member: element },
        (Family::Set, 1) => Look::Size { id },
        (Family::Set, _) => Look::Members { id, after, limit },
        (Family::Map, 0) => Look::Field { id, field: element },
        (Family::Map, _) => Look::Entries { id, after, limit },
        (Family::Feed, 0) => Look::Length { id, short },
        (Family::Feed, _) if rng.u8(..20) == 0 => Look::Newest { id, limit: rng.usize(1..150), short: false },
        (Family::Feed, _) => Look::Newest { id, limit, short },
    }
}
