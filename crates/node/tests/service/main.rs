//! The metadata service as its clients see it, on simulated machines. Times here are simulated, so they are exact.

#![allow(clippy::unwrap_used, reason = "the functions that tests share fail as tests do")]

mod addresses;
mod anchors;
mod atimes;
mod backups;
mod buffered_truncates;
mod buffers;
mod capabilities;
mod chaos;
mod checks;
mod copies;
mod dead_writers;
mod disks;
mod evictions;
mod failover;
mod folders;
mod forgotten;
mod format;
mod full_disks;
mod gathering;
mod lapses;
mod late_truncates;
mod leftovers;
mod locks;
mod losses;
mod migrations;
mod networks;
mod opens;
mod pacing;
mod permits;
mod quotas;
mod rebuilds;
mod requeues;
mod restored_truncates;
mod restores;
mod same_size;
mod site;
mod spread;
mod trash;
mod truncates;
mod usage;
mod voters;
mod waiters;
mod walk;
