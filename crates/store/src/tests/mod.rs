//! Stores are judged against `model`, which keeps every op and folds them all for each read.

mod ageing;
mod cluster;
mod crashes;
mod damage;
mod deadlines;
mod disk;
mod faults;
mod forks;
mod garbage;
mod importing;
mod jobs;
mod losses;
mod lost_tables;
mod model;
mod races;
mod reads;
mod restore;
mod room;
mod rows;
mod salvage;
mod serving;
