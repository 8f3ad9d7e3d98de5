use super::*;

/// A cluster with one machine that the operator started, whose commands all end at once.
struct Rig {
    pool: Pool,
    listed: Vec<(Machine, bool)>,
    now: Instant,
    joins: bool,
    succeeds: bool,
}

impl Rig {
    fn pool() -> Pool {
        let (hold, patience) = (Duration::from_secs(60), Duration::from_secs(300));
        Pool::new("serving", Limits { machines: 1..=9, hold, patience, at_once: 100 })
    }

    fn new() -> Rig {
        let listed = vec![(Machine { name: "mine".into(), zone: "a".into() }, true)];
        Rig { pool: Rig::pool(), listed, now: Instant::now(), joins: true, succeeds: true }
    }

    /// Returns how many machines were asked for, and how many were given up.
    fn want(&mut self, wanted: usize, seconds: usize) -> (usize, usize) {
        let (zones, mut counts) = (["a", "b", "c"].map(String::from).into(), (0, 0));
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            for (action, machine) in self.pool.step(&self.listed, &zones, wanted, self.now) {
                self.pool.ended(action, &machine.name, self.succeeds, self.now);
                *(if action == Action::Get { &mut counts.0 } else { &mut counts.1 }) += 1;
                match action {
                    Action::Get if self.joins && self.succeeds => self.listed.push((machine, true)),
                    Action::Release if self.succeeds => self.listed.retain(|(it, _)| *it != machine),
                    _ => {}
                }
            }
        }
        counts
    }

    fn by_zone(&self) -> [usize; 3] {
        ["a", "b", "c"].map(|zone| self.listed.iter().filter(|(it, _)| it.zone == zone).count())
    }
}

#[test]
fn it_grows_at_once_to_its_bound_and_shrinks_after_the_hold_with_the_zones_even() {
    let mut rig = Rig::new();
    assert_eq!((rig.want(50, 1), rig.by_zone()), ((8, 0), [3, 3, 3]));
    assert_eq!(rig.want(3, 60), (0, 0));
    assert_eq!((rig.want(3, 1), rig.by_zone()), ((0, 6), [1, 1, 1]));
    assert_eq!(rig.want(0, 100), (0, 2));
    assert_eq!(rig.listed[0].0.name, "mine");
}

#[test]
fn machines_on_their_way_are_counted_until_they_are_late() {
    let mut rig = Rig { joins: false, ..Rig::new() };
    assert_eq!(rig.want(4, 300), (3, 0));
    assert_eq!(rig.want(4, 2), (3, 3));
}

#[test]
fn a_dead_machine_is_replaced_at_once_and_given_up_later() {
    let mut rig = Rig::new();
    rig.want(3, 2);
    rig.listed.pop();
    assert_eq!(rig.want(3, 300), (1, 0));
    assert_eq!(rig.want(3, 2), (0, 1));
}

#[test]
fn after_a_restart_it_knows_its_machines_and_holds_them() {
    let mut rig = Rig::new();
    rig.want(5, 2);
    rig.pool = Rig::pool();
    assert_eq!(rig.want(1, 60), (0, 0));
    assert_eq!(rig.want(1, 2), (0, 4));
}

#[test]
fn commands_that_fail_are_tried_again_after_a_rest() {
    let mut rig = Rig { succeeds: false, ..Rig::new() };
    assert_eq!(rig.want(2, 10), (1, 1));
    rig.succeeds = true;
    assert_eq!(rig.want(2, 100), (1, 1));
    assert_eq!(rig.listed.len(), 2);
}

#[test]
fn after_a_restart_a_dead_machine_does_not_stand_in_for_its_replacement() {
    let mut rig = Rig::new();
    rig.want(2, 2);
    rig.listed[1].1 = false;
    assert_eq!(rig.want(2, 2), (1, 0));
    rig.pool = Rig::pool();
    assert_eq!(rig.want(2, 200), (0, 0));
    assert_eq!(rig.want(2, 200), (0, 1));
    assert!(rig.listed.iter().all(|(_, is_up)| *is_up));
}
