//! `fsck` passes only files that can be read whole, and `status` calls an outage what it is.

use crate::site::Site;

/// Checks the whole file system.
pub async fn check(site: &Site) -> fsck::Report {
    fsck::check(&site.client("checker").await, "/", |_| {}).await.unwrap()
}
