//! Directed scenarios.

pub(crate) mod anchors;
#[cfg(test)]
pub(crate) mod checking;
pub(crate) mod claims;
pub(crate) mod closed_files;
#[cfg(test)]
pub(crate) mod compactions;
#[cfg(test)]
mod contended_names;
#[cfg(test)]
pub(crate) mod crowds;
pub(crate) mod dead_writers;
#[cfg(test)]
pub(crate) mod demands;
pub(crate) mod disks;
#[cfg(test)]
pub(crate) mod doubts;
pub(crate) mod growth;
#[cfg(test)]
pub(crate) mod handovers;
pub(crate) mod holes;
pub(crate) mod late_calls;
#[cfg(test)]
pub(crate) mod leaders;
#[cfg(test)]
mod maintenance;
pub(crate) mod moves;
pub(crate) mod name_caches;
pub(crate) mod narrow;
pub(crate) mod offers;
pub(crate) mod old_disks;
pub(crate) mod operations;
#[cfg(test)]
pub(crate) mod overwrites;
pub(crate) mod permissions;
pub(crate) mod permits;
pub(crate) mod props;
pub(crate) mod quotas;
pub(crate) mod read_caches;
pub(crate) mod read_leases;
#[cfg(test)]
pub(crate) mod recodes;
#[cfg(test)]
pub(crate) mod regressions;
#[cfg(test)]
pub(crate) mod removals;
pub(crate) mod requeues;
pub(crate) mod restores;
pub(crate) mod returns;
#[cfg(test)]
mod routes;
pub(crate) mod serving;
#[cfg(test)]
pub(crate) mod sizes;
#[cfg(test)]
pub(crate) mod space;
pub(crate) mod spare_seats;
#[cfg(test)]
mod steady_writers;
#[cfg(test)]
pub(crate) mod stragglers;
pub(crate) mod times;
pub(crate) mod trash;
pub(crate) mod voters;
pub(crate) mod watches;
pub(crate) mod widths;
