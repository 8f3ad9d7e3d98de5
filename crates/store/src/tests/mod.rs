//! Stores are judged against `model`, which keeps every op and folds them all for each read.

mod ageing;
mod backup;
mod batches;
mod cluster;
mod collections;
mod crashes;
mod damage;
mod deadlines;
mod deletions;
mod disk;
mod faults;
mod forks;
mod garbage;
mod import_records;
mod importing;
mod jobs;
mod lost_tables;
mod model;
mod queues;
mod races;
mod reads;
mod repairs;
mod restore;
mod room;
mod rows;
mod serving;
