//! Gives the tests of every crate the same features of third-party crates.
//!
//! Cargo builds a dependency with the features that the selected packages ask for. So `cargo test -p stripeline-store`
//! after `./test` would build tokio again, and everything that uses it. This crate's manifest asks for every feature
//! that differs, and each crate has it as a dev-dependency. It is in no release build.
