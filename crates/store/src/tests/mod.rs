//! Stores are judged against `model`, which keeps every op and folds them all for each read.

mod cluster;
mod disk;
mod faults;
mod model;
mod reads;
mod restore;
mod rows;
