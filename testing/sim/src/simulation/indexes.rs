//! The seeds that focus on indexes and streams. They have an app of their own, and last until its keys have lapsed.
//!
//! Pages must equal a scan throughout. In the end the indexes must hold just their records' entries, the stream's receiver just the
//! records, and the stores few jobs, none of which has failed or is overdue.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_jobs::Hidden;
use hence_jobs::queue::{Field, Stored};
use hence_lattice::{Family, Kind, MAX_LATENESS, Op, Text, Write};
use hence_store::Scan;
use hence_store::jsonl::Lines;
use hence_wire::Message;
use hence_wire::index::{self, families_of};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::invoke::Bundle;
use hence_wire::message::survey::Selection;
use serde_json::Value;

use super::{LOOK_EVERY, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::nemesis::Nemesis;
use crate::workload::APP;
use crate::workload::index_users::IndexUsers;
use crate::{Failure, Summary};

/// As in `indexes.js`: the keys of both families.
const KEYS: usize = 20;
/// That of a day's date, and its neighbour if the rounding has passed on to that.
const JOBS_A_KEY: usize = 2;
/// From healing until the last short date has had its sweep, after a refusal or two.
const TO_SWEEP: Duration = MAX_LATENESS.saturating_add(Duration::from_secs(25));

/// Each id with one of its members, or each field with its value.
type Elements = Vec<(String, Value)>;

fn failure(why: impl ToString) -> Failure {
    Failure::new("indexes", why.to_string())
}

impl Simulation {
    pub fn run_with_indexes(mut self) -> Result<Summary, Failure> {
        self.cluster.install(Bundle::of(include_str!("../workload/indexes.js")));
        self.cluster.scale(&mut self.random);
        self.await_until(TO_CONVERGE, Self::is_settled)?;
        self.open_indexes().map_err(failure)?;

        // In the longer ones, keys are written while the sweeps of their earlier dates run.
        let length = Duration::from_secs(self.random.pick(&[4, 10, 40]));
        let mut users = IndexUsers::new(self.random.fork());
        let mut nemesis = Nemesis::harmless(self.random.fork(), &self.plan, &self.cluster, length);
        self.serve(&mut users, Some(&mut nemesis), length).map_err(failure)?;
        self.cluster.heal();
        self.serve(&mut users, None, Duration::from_secs(2)).map_err(failure)?;
        users.is_writing = false;
        self.serve(&mut users, None, TO_SWEEP).map_err(failure)?;
        self.check_upkeep(&users).map_err(failure)?;
        Ok(Summary {
            simulated: self.now(),
            answers: users.answers,
            faults: nemesis.strikes,
            hash: self.cluster.world.hash(),
            ..Summary::default()
        })
    }

    /// The app has no records yet, so this is all that a build does.
    fn open_indexes(&mut self) -> Result<(), String> {
        let raise = |(name, it): (&Text, _)| {
            let mark = index::mark(APP, name, it);
            Write { family: mark.family, op: Op::Raise(2.0), ids: [mark.id].into() }
        };
        let writes = self.cluster.map().apps[APP].manifest.indexes.iter().map(raise).collect();
        let claim = Claim { key: 1, fingerprint: 0, issued: Issued::Unknown };
        let attempt = Arc::new(Attempt::new(claim, Default::default(), Purpose::barrier(writes)));
        self.ask(
            |map| map.leader(0),
            Append::Submit { id: 0, ledger: 0, attempt },
            |answer| match answer {
                Message::Append(Append::Verdict {
                    verdict: Verdict::Saved(_) | Verdict::Earlier { .. },
                    ..
                }) => Some(()),
                _ => None,
            },
        )
    }

    fn check_upkeep(&mut self, users: &IndexUsers) -> Result<(), String> {
        let scanned = &users.last_scan;
        if scanned["posts"] != users.copy() {
            return Err(format!("the stream's receiver has {}, and not {}", users.copy(), scanned["posts"]));
        }
        let (stored, now) = self.stored_elements()?;
        let of = |family: &str| stored.get(family).map_or(&[][..], |it| it);
        let mut counts = vec![("out", 1, scanned["posts"].as_object().map(|it| it.len()))];
        for (index, part) in [("byTag", 0), ("byTag", 1), ("noted", 0), ("noted", 1)] {
            counts.push((index, part, scanned[index].as_array().map(Vec::len)));
        }
        for (index, part, count) in counts {
            let family = &families_of(index)[part];
            if Some(of(family).len()) != count {
                return Err(format!("{family} has {:?}, for {scanned}", of(family)));
            }
        }
        let jobs = of(Hidden::Jobs.name());
        let is_waiting = |(name, job): &(String, Value)| {
            Field::parse(name).is_some_and(|field| field.at > now)
                && Stored::parse(&job.to_string()).is_some_and(|job| job.progress.tries == 0)
        };
        match jobs.iter().find(|it| !is_waiting(it)).or(of(Hidden::Failed.name()).first()) {
            Some(job) => Err(format!("a sweep has failed, or is overdue at {now}: {job:?}")),
            None if jobs.len() > JOBS_A_KEY * KEYS => {
                Err(format!("{} sweeps wait, for {KEYS} keys", jobs.len()))
            }
            None => Ok(()),
        }
    }

    /// The members and fields of each hidden family, as the stores have them, and the date of that in milliseconds.
    fn stored_elements(&mut self) -> Result<(BTreeMap<String, Elements>, u64), String> {
        let sets = ["byTag", "noted", "out"]
            .into_iter()
            .flat_map(families_of)
            .map(|it| (Family::new(APP, &it, Kind::Set), it));
        let families = BTreeMap::from_iter(
            sets.chain([Hidden::Jobs, Hidden::Failed].map(|it| (it.family(APP), it.name().into()))),
        );
        // Its last calls' answers are nobody's.
        let end = self.now() + TO_CONVERGE / 5;
        while self.cluster.run(end.saturating_sub(self.now())).is_some() {}
        let (status, host) = (self.status()?, self.cluster.world.add_host("scan"));
        self.cluster.world.start(
            host,
            host.address(1),
            Scan::new(&status, Selection::rows_of(families.keys().copied())),
        );
        let (mut parts, deadline) = (BTreeMap::new(), self.now() + TO_REPAIR);
        let outcome = loop {
            self.pass(LOOK_EVERY / 10);
            let look = |scan: &mut Scan, _: &mut dyn hence_wire::Io| (scan.take_pages(), scan.outcome());
            let (pages, outcome) =
                self.cluster.world.drive(host.address(1), look).ok_or("the scan has gone")?;
            for page in pages {
                // Only feeds need a file.
                let unused = || std::fs::File::open("/dev/null").expect("every system has it");
                let lines = parts
                    .entry(page.stream)
                    .or_insert_with(|| Lines::new(families.clone(), Vec::new(), unused()));
                page.write_to(lines).map_err(|why| why.to_string())?;
            }
            match outcome {
                Some(outcome) => break outcome,
                None if self.now() > deadline => return Err("the scan does not end".into()),
                None => {}
            }
        };
        outcome.map_err(|why| why.to_string())?;
        let mut elements = BTreeMap::<_, Vec<_>>::new();
        for lines in parts.into_values() {
            let (text, _) = lines.finish().map_err(|why| why.to_string())?;
            for line in serde_json::Deserializer::from_slice(&text).into_iter::<Value>().flatten() {
                let members = line["value"]
                    .as_array()
                    .into_iter()
                    .flatten()
                    .map(|it| (line["id"].to_string(), it.clone()));
                let fields = line["value"]
                    .as_object()
                    .into_iter()
                    .flatten()
                    .map(|(name, it)| (name.clone(), it.clone()));
                elements
                    .entry(line["family"].as_str().unwrap_or_default().into())
                    .or_default()
                    .extend(members.chain(fields));
            }
        }
        Ok((elements, status.frontier.as_millis()))
    }
}
