//! What is left of a history in a cluster that is restored to a cut.

use hence_causal::Time;

use super::{History, Send};

impl History {
    /// Keeps the requests, and the records and the runs up to `cut`. The checkers then demand that the
    /// new cluster has exactly those, and applies none of their requests again. Every token is void.
    pub fn go_back_to(&mut self, cut: Time) {
        let History {
            requests,
            sends,
            mut runs,
            mut records,
            contents,
            mut imports,
            jobs,
            complaints,
            orders_feeds,
            ..
        } = std::mem::replace(self, History::new());
        self.orders_feeds = orders_feeds;
        records.retain(|stamp, _| stamp.time() <= cut);
        // A record whose run had seen more than the cut is left without one, which fails every checker.
        runs.retain(|_, run| run.view.ceiling() <= cut);
        imports.retain(|import| records.values().any(|run| *run == import.run));
        self.runs = runs;
        self.complaints = complaints;
        self.sends =
            sends.into_iter().map(|send| Send { answers_before: 0, tokens: Vec::new(), ..send }).collect();
        self.requests = requests;
        self.records = records;
        self.contents = contents;
        self.imports = imports;
        self.jobs = jobs;
        if let Some(jobs) = &mut self.jobs {
            jobs.go_back_to(cut);
            jobs.received.retain(|it| self.records.values().any(|run| *run == it.run));
        }
    }
}
