//! The mount on the oldest kernel that Debian's packages offer, in an emulated guest.

#![cfg(target_arch = "x86_64")]

use std::process::Command;

use super::succeed;
use crate::fixture::BINARY;

#[test]
fn the_promises_hold_on_an_old_kernel_as_root() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/old-kernel/run");
    succeed(Command::new(script).env("STRIPELINE", BINARY));
}
