//! Draws programs. Keys are few, so that nearly every read races with some write.

use hence_lattice::Text;
use hence_simnet::Random;

use super::program::{Call, Change, Family, Function, Part, Program, Step};

/// More than a store's page or block, when those are scaled down.
const LARGE_PADDING: u32 = 12_000;

/// One seed's taste in programs.
#[derive(Clone, Debug)]
pub struct Mix {
    pub families: Vec<Family>,
    pub ids: usize,
    /// How many members a set, or fields a map, may have. With many, it is read in parts.
    pub names: usize,
    pub functions: Vec<Function>,
    /// One step in this many is a call.
    pub calls_one_in: usize,
    /// Whether a mutation may make call after call that writes and reads the same keys.
    pub loops_of_calls: bool,
    /// Values are up to this much longer than they need be.
    pub padding: usize,
    /// Whether one value in four is large.
    pub large_values: bool,
    /// Of every four reads, how many go through memos.
    pub memos_in_four: usize,
    /// One write in this many is a clear. Half of all pages then go in reverse.
    pub clears_one_in: Option<usize>,
    /// One of a mutation's reads and writes in this many is followed by a date for its keys.
    pub dates_one_in: Option<usize>,
}

impl Mix {
    pub fn draw(random: &mut Random) -> Mix {
        let mut families = Family::SHARED.to_vec();
        random.shuffle(&mut families);
        families.truncate(random.pick(&[1, 2, 3, 7, 7]));
        let mut functions = Vec::new();
        for (function, weights) in [
            (Function::Query, [3, 8, 20]),
            (Function::Mutation, [3, 6, 10]),
            (Function::Barrier, [0, 1, 3]),
            (Function::Guarded, [0, 1, 5]),
        ] {
            functions.extend(std::iter::repeat_n(function, random.pick(&weights)));
        }
        let (ids, names) = (random.pick(&[1, 2, 4, 8, 24]), random.pick(&[2, 5, 20, 200]));
        Mix {
            families,
            ids,
            names,
            functions,
            calls_one_in: random.pick(&[3, 8, 40]),
            loops_of_calls: false,
            padding: random.pick(&[0, 0, 0, 0, 60, 999]),
            large_values: random.one_in(6),
            memos_in_four: random.pick(&[0, 1, 3]),
            clears_one_in: None,
            dates_one_in: None,
        }
    }

    pub fn keys(&self) -> Vec<(Family, Text)> {
        self.families
            .iter()
            .flat_map(|&family| (0..self.ids).map(move |number| (family, id(number))))
            .collect()
    }

    /// A member of a set, or a field of a map.
    pub fn draw_name(&self, random: &mut Random) -> Text {
        format!("n{}", random.below(self.names)).into()
    }

    /// How many dashes a value ends with.
    pub fn draw_padding(&self, random: &mut Random) -> u32 {
        let large = self.large_values && random.one_in(4);
        if large { LARGE_PADDING } else { random.below(self.padding) as u32 }
    }

    pub fn program(&self, request: usize, random: &mut Random) -> Program {
        let function = random.pick(&self.functions);
        let guard = (function == Function::Guarded).then(|| random.within(0..2));
        // Now and then a mutation writes nothing.
        let writes = function != Function::Query && (function != Function::Mutation || !random.one_in(20));
        let mut steps = Generator { mix: self, random, writes: 0 }.body(0, writes);
        if writes {
            clear_after_past_dates(&mut steps, &mut Vec::new());
            let ids = vec![request.to_string().into()];
            steps.push(Step::Write { family: Family::Marks, ids, change: Change::Put, tag: 0 });
        }
        Program { function, request, guard, shift: None, steps }
    }

    /// A query that reads every key, and the marks of these requests.
    pub fn audit(&self, request: usize, marks: Vec<Text>) -> Program {
        let whole = |family: Family, ids| Step::Read { family, ids, part: family.everything() };
        let shared = self.families.iter().map(|&family| whole(family, (0..self.ids).map(id).collect()));
        let steps = shared.chain([whole(Family::Marks, marks)]).collect();
        Program { function: Function::Query, request, guard: None, shift: None, steps }
    }
}

/// A request throws if it writes a key after giving it a date that has passed, so this puts a clear between the two.
fn clear_after_past_dates(steps: &mut Vec<Step>, emptied: &mut Vec<(Family, Text)>) {
    for mut step in std::mem::take(steps) {
        match &mut step {
            Step::Write { family, ids, change: Change::Expire { ahead: 0, .. }, .. } => {
                emptied.extend(ids.iter().map(|id| (*family, id.clone())))
            }
            Step::Write { family, ids, .. } => {
                let ids = Vec::from_iter(
                    ids.iter().filter(|&id| emptied.contains(&(*family, id.clone()))).cloned(),
                );
                let is_needed = !ids.is_empty();
                steps.extend(is_needed.then_some(Step::Write {
                    family: *family,
                    ids,
                    change: Change::Clear,
                    tag: 0,
                }));
            }
            // Calls that run side by side only add to counters, and a clear in one would race the others.
            Step::Calls { calls } if calls.len() > 1 => {
                for (family, id) in emptied.iter().filter(|it| it.0 == Family::Counter).cloned() {
                    steps.push(Step::Write { family, ids: vec![id], change: Change::Clear, tag: 0 });
                }
            }
            Step::Calls { calls } => clear_after_past_dates(&mut calls[0].steps, emptied),
            Step::Toss { even, odd } => {
                [even, odd].into_iter().for_each(|it| clear_after_past_dates(it, emptied))
            }
            Step::Detach { steps } => clear_after_past_dates(steps, emptied),
            _ => {}
        }
        steps.push(step);
    }
}

fn id(number: usize) -> Text {
    format!("k{number}").into()
}

struct Generator<'a> {
    mix: &'a Mix,
    random: &'a mut Random,
    writes: u32,
}

impl Generator<'_> {
    /// All that one function does. Now and then it returns without awaiting the last of its steps.
    fn body(&mut self, depth: usize, writes: bool) -> Vec<Step> {
        let mut steps = self.steps(depth, writes);
        if self.random.one_in(6) {
            let detached = steps.split_off(self.random.below(steps.len()));
            steps.push(Step::Detach { steps: detached });
        }
        steps
    }

    fn steps(&mut self, depth: usize, writes: bool) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..1 + self.random.below(if depth == 0 { 4 } else { 2 }) {
            if self.mix.loops_of_calls && writes && depth < 2 && self.random.one_in(4) {
                steps.extend(self.loop_of_calls());
            } else if depth < 3 && self.random.one_in(self.mix.calls_one_in) {
                steps.push(self.calls(depth + 1, writes));
            } else if self.random.one_in(30) {
                steps.push(Step::Toss { even: Vec::new(), odd: vec![Step::Throw] });
            } else if writes && depth < 3 && self.random.one_in(8) {
                steps.push(Step::Toss { even: self.steps(3, true), odd: self.steps(3, true) });
            } else if writes && self.mix.names > 100 && self.random.one_in(12) {
                let (family, ids) = (self.family(), vec![id(0)]);
                steps.extend((0..40).map(|_| self.write(family, ids.clone())));
            } else {
                let (family, ids) = (self.family(), self.ids());
                let write = writes && !self.random.one_in(3);
                steps.push(if write {
                    self.write_or_clear(family, ids.clone())
                } else {
                    self.read(family, ids.clone())
                });
                if writes && self.mix.dates_one_in.is_some_and(|count| self.random.one_in(count)) {
                    let (period, ahead) =
                        (self.random.pick(&[1, 20, 100, 400]), self.random.pick(&[0, 1, 1, 1, 3]));
                    steps.push(Step::Write { family, ids, change: Change::Expire { period, ahead }, tag: 0 });
                }
            }
        }
        steps
    }

    fn calls(&mut self, depth: usize, writes: bool) -> Step {
        let calls = match self.random.below(4) {
            0 => (0..3).map(|_| self.call(Function::Query, |this| this.steps(depth + 1, false))).collect(),
            1 if writes => {
                let add = |this: &mut Self| {
                    let ids = this.ids();
                    vec![this.write(Family::Counter, ids)]
                };
                (0..3).map(|_| self.call(Function::Mutation, add)).collect()
            }
            _ if !writes => vec![self.call(Function::Query, |this| this.body(depth, false))],
            _ => {
                let barrier = self.mix.functions.contains(&Function::Barrier) && self.random.one_in(8);
                let callee = if barrier { Function::Barrier } else { Function::Mutation };
                vec![self.call(callee, |this| this.body(depth, true))]
            }
        };
        Step::Calls { calls }
    }

    /// Each callee goes on from what the last one read, unless that threw or ran beside another.
    fn loop_of_calls(&mut self) -> Vec<Step> {
        let (family, ids) = (self.family(), self.ids());
        let write = |this: &mut Self| this.write(family, ids.clone());
        let mut steps = Vec::new();
        for _ in 0..2 + self.random.below(8) {
            steps.extend((0..self.random.pick(&[0, 1, 6])).map(|_| write(self)));
            let mut calls = vec![self.call(Function::Mutation, |this| {
                let throw = this.random.one_in(6).then_some(Step::Throw);
                [write(this), this.read(family, ids.clone())].into_iter().chain(throw).collect()
            })];
            if family == Family::Counter && self.random.one_in(2) {
                calls.push(self.call(Function::Mutation, |this| vec![write(this)]));
            }
            if self.random.one_in(2) {
                calls.iter_mut().for_each(|call| call.affinity = None);
            }
            steps.push(Step::Calls { calls });
        }
        steps
    }

    fn call(&mut self, callee: Function, steps: impl FnOnce(&mut Self) -> Vec<Step>) -> Call {
        let affinity = (!self.random.one_in(4)).then(|| id(self.random.below(100)));
        Call { callee, affinity, steps: steps(self) }
    }

    fn read(&mut self, family: Family, ids: Vec<Text>) -> Step {
        let after = self.random.one_in(2).then(|| self.name());
        let limit = self.random.pick(&[1, 3, 10, 300]);
        if family == Family::Feed && self.random.one_in(4) {
            return Step::Merge { ids, limit };
        }
        let reverse = self.mix.clears_one_in.is_some() && self.random.one_in(2);
        let part = match (family, self.random.below(3)) {
            (Family::Set | Family::Feed, 0) => Part::Size,
            (Family::Set, 1) => Part::Members { after, limit, reverse },
            (Family::Set, _) => Part::Has { name: self.name() },
            (Family::Map, 0) => Part::Entries { after, limit, reverse },
            (Family::Map, _) => Part::Field { name: self.name() },
            (Family::Feed, _) => Part::Newest { limit },
            _ => Part::Whole,
        };
        if self.random.below(4) < self.mix.memos_in_four {
            let (nested, looks_at_clock) = (self.random.one_in(3), self.random.one_in(10));
            return Step::Memo { family, ids, part, nested, looks_at_clock };
        }
        Step::Read { family, ids, part }
    }

    /// Not for calls that run side by side, as their order would matter.
    fn write_or_clear(&mut self, family: Family, ids: Vec<Text>) -> Step {
        match self.mix.clears_one_in.is_some_and(|count| self.random.one_in(count)) {
            true => Step::Write { family, ids, change: Change::Clear, tag: 0 },
            false => self.write(family, ids),
        }
    }

    fn write(&mut self, family: Family, ids: Vec<Text>) -> Step {
        let change = match (family, self.random.one_in(3)) {
            (Family::Register, true) => Change::Delete,
            (Family::Versions, true) => Change::PutSeen,
            (Family::Marks | Family::Register | Family::Versions, _) => Change::Put,
            (Family::Counter, _) => Change::Add { amount: self.random.pick(&[-2000, 1, 5000]) },
            (Family::Max, _) => Change::Raise { amount: self.random.within(0..100_000) as i64 },
            (Family::Set, true) if self.random.one_in(2) => Change::RemoveSeen { name: self.name() },
            (Family::Set, true) => Change::Remove { name: self.name() },
            (Family::Set, false) => Change::Insert { name: self.name() },
            (Family::Map, true) => Change::DeleteField { name: self.name() },
            (Family::Map, false) => Change::PutField { name: self.name() },
            (Family::Feed, _) => Change::Append,
        };
        self.writes += 1;
        let padding = self.mix.draw_padding(self.random);
        Step::Write { family, ids, change, tag: 100_000 * self.writes + padding }
    }

    fn family(&mut self) -> Family {
        self.random.pick(&self.mix.families)
    }

    fn ids(&mut self) -> Vec<Text> {
        let first = self.random.below(self.mix.ids).min(self.random.below(self.mix.ids));
        let count = self.random.pick(&[1, 1, 2, 4]).min(self.mix.ids);
        (first..first + count).map(|number| id(number % self.mix.ids)).collect()
    }

    fn name(&mut self) -> Text {
        self.mix.draw_name(self.random)
    }
}
