//! Drives the clients of a series that has an app of its own.

use std::time::Duration;

use super::{LOOK_EVERY, Simulation};
use crate::cluster::Notice;
use crate::nemesis::Nemesis;
use crate::workload::Users;

impl Simulation {
    /// With no nemesis, the cluster is tended.
    pub(super) fn serve(
        &mut self,
        users: &mut impl Users,
        mut nemesis: Option<&mut Nemesis>,
        span: Duration,
    ) -> Result<(), String> {
        let (end, mut next_look) = (self.now() + span, Duration::ZERO);
        while self.now() < end {
            match &mut nemesis {
                Some(nemesis) => nemesis.act(&mut self.cluster),
                None if self.now() >= next_look => {
                    next_look = self.now() + LOOK_EVERY;
                    self.cluster.give_missing_date();
                    self.cluster.tend();
                }
                None => {}
            }
            users.act(self.now()).into_iter().for_each(|call| self.cluster.submit(call));
            if let Some(Notice::Response { send, response, .. }) = self.cluster.run(LOOK_EVERY / 10) {
                users.receive(send, response, self.now())?;
            }
        }
        Ok(())
    }
}
