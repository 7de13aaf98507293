//! The client library: the one data path, and calls to the metadata service.

mod meta_link;

pub use meta_link::{MetaError, MetaLink};
