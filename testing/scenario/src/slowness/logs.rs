//! What the nodes logged during a fault.

use std::time::Duration;

use itertools::Itertools;

const DAY_S: f64 = 86_400.0;

pub struct Event {
    /// Seconds since the fault began.
    at: f64,
    machine: usize,
    pub text: String,
}

/// The lines of each machine's log since a Unix time, in order.
pub fn events_since(logs: &[String], start: Duration) -> Vec<Event> {
    let parse = |machine, line: &str| {
        let (time, rest) = line.split_once('T')?.1.split_once('Z')?;
        let of_day =
            time.split(':').try_fold(0.0, |sum, part| Some(60.0 * sum + part.parse::<f64>().ok()?))?;
        let at = (of_day - start.as_secs_f64()).rem_euclid(DAY_S);
        (at < DAY_S / 2.0).then(|| Event { at, machine, text: rest.split_whitespace().skip(1).join(" ") })
    };
    let lines = logs.iter().enumerate().flat_map(|(machine, log)| log.lines().map(move |it| (machine, it)));
    lines.filter_map(|(machine, line)| parse(machine, line)).sorted_by(|a, b| a.at.total_cmp(&b.at)).collect()
}

/// Prints the first of each kind, with how many there were. Those of a kind begin with the same words.
pub fn show(events: &[Event]) {
    let kind =
        |event: &Event| event.text.split(' ').filter(|it| !it.contains(char::is_numeric)).take(4).join(" ");
    let counts = events.iter().counts_by(kind);
    for event @ Event { at, machine, text } in events.iter().unique_by(|it| kind(it)) {
        println!("  {at:>5.1} s {:>3}x node-{machine} {text}", counts[&kind(event)]);
    }
}
