//! The metadata service as its clients see it, on simulated machines. Times here are simulated, so they are exact.

mod chaos;
mod failover;
mod format;
mod locks;
mod opens;
mod site;
