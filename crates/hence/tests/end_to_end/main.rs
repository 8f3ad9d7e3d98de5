//! The program as its users meet it: real processes, driven by its commands and through HTTP.
//!
//! Each test has a cluster of its own. None asserts a speed; deadlines only keep a hang short.

#![allow(clippy::disallowed_methods)]

mod added_ledgers;
mod backups;
mod bad_input;
mod balancer;
mod benchmark;
mod buckets;
mod builds;
mod busy_guards;
mod caches;
mod calls;
mod clears;
mod clones;
mod cold_calls;
mod controller_restarts;
mod copies;
mod deleted_apps;
mod deploys;
mod developing;
mod etcd_restarts;
mod exit_statuses;
mod exported_keys;
mod families;
mod formats;
mod full_disks;
mod functions;
mod harness;
mod hostile;
mod identity;
mod imports;
mod jobs;
mod ledger_disks;
mod live_queries;
mod lost_history;
mod lost_ids;
mod lost_ledgers;
mod machines;
mod memos;
mod migrations;
mod murmurline;
mod offline_export;
mod old_images;
mod online_export;
mod operating;
mod registry;
mod repairs;
mod restarts;
mod restore_dates;
mod restores;
mod sender_threads;
mod sends;
mod sessions;
mod shared_backups;
mod store_files;
mod store_history;
mod stored;
mod strangers;
mod strangers_over_http;
mod unreadable_notes;
mod upgrades;
mod users;
mod watching;
