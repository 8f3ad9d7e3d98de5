//! One cache's misses at the peak, among many stores whose machines can take only so many packets.

use std::time::Duration;

use crate::stalls::{Figures, Hosts, Load, pages_under};

/// A cold page of 11 ids, and three calls that miss one id, in each millisecond. On the fleet a leader's machine had room
/// for about 5,000 packets a second from each cache, and the others for 11,000.
const PEAK: Load =
    Load { trips: [1, 10], lone_misses: 3, room: Some([5000, 11_000]), detour: Duration::ZERO };

fn fleet(stores: usize, load: Load) -> Figures {
    pages_under(load, Hosts { stores, stolen: 0.2, stall: Duration::from_millis(15) }, 4)
}

#[test]
fn misses_among_many_stores_do_not_fill_their_networks() {
    let figures = fleet(69, PEAK);
    assert!(figures.packets_a_page < 3.5 && figures.pressure < 0.5, "{figures:?}");
    assert!(figures.percentiles[1] < Duration::from_millis(50), "{figures:?}");
}

#[test]
fn a_delay_that_misses_do_not_cause_narrows_no_window() {
    let figures = fleet(69, Load { room: None, detour: Duration::from_millis(12), ..PEAK });
    assert!(figures.pressure < 0.5, "{figures:?}");
}

#[test]
fn a_network_that_misses_do_fill_narrows_windows() {
    let figures = fleet(21, Load { room: Some([1000, 1000]), ..PEAK });
    assert!(figures.pressure > 1.5, "{figures:?}");
}

#[test]
#[ignore = "it prints the table of journal/why-the-peak-failed.md"]
fn table() {
    let roomy = Load { room: None, ..PEAK };
    let delayed = Load { detour: Duration::from_millis(12), ..roomy };
    for (name, load) in [("roomy", roomy), ("delayed", delayed), ("limited", PEAK)] {
        for stores in [21, 45, 69, 207] {
            println!("{name}, {stores} stores: {:.2?}", fleet(stores, load));
        }
    }
}
