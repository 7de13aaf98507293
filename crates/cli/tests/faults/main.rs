//! Faults on real processes and real mounts, each under a recorded load that the checker judges.
//!
//! Unless it says otherwise, a test ends with `Trial::conclude`: the cluster regains full health with no
//! operator, every byte is read back through every mount, and the application has seen no error.

mod bad_drive;
mod mounted {
    mod addresses;
    mod bad_sectors;
    mod buffered;
    mod clients;
    mod damaged_directories;
    mod disks;
    mod doubts;
    mod endurance;
    mod explain;
    mod fixed_bugs;
    mod full_disks;
    mod hung_disks;
    mod laggards;
    mod late_calls;
    mod lost_servers;
    mod many_files;
    mod metadata;
    mod old_scenes;
    mod open_bugs;
    mod outage;
    mod pacing;
    mod power_cuts;
    mod random;
    mod scenes;
    mod stragglers;
    mod torn_logs;
    mod wide_codes;
    mod write_behind_audit;
}
mod scene;
