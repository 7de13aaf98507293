//! Hands libFuzzer's inputs to the target that `TARGET` names. `run` builds and starts it.

#![no_main]

use std::sync::LazyLock;

use stripeline_fuzz::{Tape, Target, target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    std::env::var("TARGET").ok().and_then(|name| target(&name)).expect("TARGET names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(&mut Tape::new(input)));
