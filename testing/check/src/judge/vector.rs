//! A set of a room's writes that holds a prefix of each writer's.

use crate::plan::{Mark, WRITERS};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Vector(pub [u32; WRITERS]);

impl Vector {
    pub fn of(clocks: &[Option<Mark>; WRITERS]) -> Vector {
        Vector(clocks.map(|clock| clock.map_or(0, |Mark(_, number, _)| number)))
    }

    pub fn join(self, other: Vector) -> Vector {
        Vector(std::array::from_fn(|writer| self.0[writer].max(other.0[writer])))
    }

    pub fn with(mut self, writer: usize, number: u32) -> Vector {
        self.0[writer] = self.0[writer].max(number);
        self
    }

    pub fn covers(self, other: Vector) -> bool {
        self.join(other) == self
    }
}

impl std::fmt::Debug for Vector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
