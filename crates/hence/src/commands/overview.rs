//! A large cluster's status on one screen: nodes that are alike are counted, and those that need attention are named.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::Serialize;

use super::status::{Process, headings, percent, unless_zero};
use crate::terminal::{print, table};

/// Up to so many nodes are listed one by one.
const MAX_LISTED: usize = 40;
const MAX_NAMES: usize = 8;
const MAX_MESSAGES: usize = 10;

#[derive(Serialize)]
pub struct Overview {
    groups: Vec<Group>,
    /// A line for each state but the usual one.
    states: Vec<String>,
    pub gateways: String,
    pub waiting_for: Vec<String>,
    pub warnings: Vec<String>,
}

/// The nodes of one zone that have the same roles.
#[derive(Serialize)]
struct Group {
    zone: String,
    roles: Vec<&'static str>,
    nodes: usize,
    up: usize,
    ledger_members: usize,
    ranges: usize,
    fullest_disk: Option<f64>,
}

impl Overview {
    /// Returns `None` for a small cluster.
    pub(super) fn of(
        nodes: &[&Process],
        gateways: &[String],
        waiting_for: &[String],
        warnings: &[String],
    ) -> Option<Overview> {
        let names = BTreeSet::from_iter(nodes.iter().map(|node| node.id.as_str()));
        let alike = nodes.iter().copied().sorted_by_key(|node| (&node.roles, &node.zone)).collect_vec();
        let unusual =
            nodes.iter().filter(|node| node.state() != "up").sorted_by_key(|node| node.state()).collect_vec();
        let line = |them: &[&&Process]| {
            format!("{}: {}", them[0].state(), some_of(them.iter().map(|it| it.id.as_str()), MAX_NAMES))
        };
        (nodes.len() > MAX_LISTED).then(|| Overview {
            groups: alike
                .chunk_by(|a, b| (&a.roles, &a.zone) == (&b.roles, &b.zone))
                .map(Group::of)
                .collect(),
            states: unusual.chunk_by(|a, b| a.state() == b.state()).map(line).collect(),
            gateways: some_of(gateways.iter().map(String::as_str), 2),
            waiting_for: condensed(waiting_for, &names),
            warnings: condensed(warnings, &names),
        })
    }

    pub fn show_nodes(&self) {
        let mut rows = headings("ROLES ZONE UP LEDGERS RANGES FULLEST");
        rows.extend(self.groups.iter().map(|group| {
            vec![
                group.roles.join(","),
                group.zone.clone(),
                format!("{} of {}", group.up, group.nodes),
                unless_zero(group.ledger_members),
                unless_zero(group.ranges),
                percent(group.fullest_disk),
            ]
        }));
        table(&rows);
        print("");
        self.states.iter().for_each(print);
        let count: usize = self.groups.iter().map(|group| group.nodes).sum();
        print(format!("`hence status --all` lists all {count} nodes."));
    }
}

impl Group {
    fn of(nodes: &[&Process]) -> Group {
        Group {
            zone: nodes[0].zone.clone(),
            roles: nodes[0].roles.clone(),
            nodes: nodes.len(),
            up: nodes.iter().filter(|node| node.up).count(),
            ledger_members: nodes.iter().map(|node| node.ledgers.len()).sum(),
            ranges: nodes.iter().map(|node| node.ranges).sum(),
            fullest_disk: nodes.iter().filter_map(|node| node.disk_used()).reduce(f64::max),
        }
    }
}

fn some_of<'a>(names: impl ExactSizeIterator<Item = &'a str>, most: usize) -> String {
    match (names.len().saturating_sub(most), names.take(most).join(", ")) {
        (0, all) => all,
        (rest, first) => format!("{first} and {rest} more"),
    }
}

/// Makes one line of what several `nodes` say, if only its numbers differ. The order is kept.
fn condensed(messages: &[String], nodes: &BTreeSet<&str>) -> Vec<String> {
    let speaker = |message| str::split_once(message, ": ").filter(|(name, _)| nodes.contains(name));
    let kind = |message| speaker(message).map(|(_, text)| text.replace(char::is_numeric, "")).ok_or(message);
    let kinds =
        messages.iter().map(String::as_str).enumerate().into_group_map_by(|(_, message)| kind(message));
    let line = |alike: Vec<(usize, _)>| {
        let speakers = alike.iter().filter_map(|&(_, message)| speaker(message)).map(|(name, _)| name);
        match (alike.len() - 1, speakers.unique().skip(1).collect_vec()) {
            (0, _) => alike[0].1.to_owned(),
            (rest, others) if others.is_empty() => format!("{} (and {rest} more like it)", alike[0].1),
            (_, others) => {
                format!("{} (likewise {})", alike[0].1, some_of(others.into_iter(), MAX_NAMES / 2))
            }
        }
    };
    let rest = kinds.len().saturating_sub(MAX_MESSAGES);
    let lines = kinds.into_values().sorted().take(MAX_MESSAGES).map(line);
    lines.chain((rest > 0).then(|| format!("and {rest} more: see `hence status --all`"))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_hundreds_of_nodes_say_takes_one_line_and_hides_nothing_else() {
        let names = Vec::from_iter((1..=300).map(|number| format!("node{number}")));
        let mut messages =
            vec!["ledger 1: it has no leader".to_owned(), "ledger 2: it has no leader".to_owned()];
        messages.extend(names.iter().zip(5..).map(|(name, age)| format!("{name}: no relay for {age} s")));
        messages.extend(["node7: ledger 3 is full", "node7: ledger 4 is full"].map(String::from));
        assert_eq!(
            condensed(&messages, &names.iter().map(String::as_str).collect()),
            [
                "ledger 1: it has no leader",
                "ledger 2: it has no leader",
                "node1: no relay for 5 s (likewise node2, node3, node4, node5 and 295 more)",
                "node7: ledger 3 is full (and 1 more like it)",
            ]
        );
    }

    #[test]
    fn a_thousand_nodes_are_counted_and_the_sick_are_named() {
        let node = |number: usize| {
            let mut node = Process::default();
            node.id = format!("node{number}");
            node.zone = format!("zone{}", number % 3);
            node.roles = vec![if number < 270 { "store" } else { "gateway" }];
            node.up = ![3, 999].contains(&number);
            node
        };
        let nodes = Vec::from_iter((0..1000).map(node));
        let overview = |count| Overview::of(&nodes.iter().take(count).collect_vec(), &[], &[], &[]);
        assert!(overview(MAX_LISTED).is_none());
        let Overview { groups, states, .. } = overview(1000).unwrap();
        assert_eq!(states, ["DOWN: node3, node999"]);
        let counts = groups.iter().map(|group| (group.up, group.nodes)).collect_vec();
        assert_eq!(counts, [(243, 244), (243, 243), (243, 243), (89, 90), (90, 90), (90, 90)]);
    }
}
