//! The `stripeline` binary. The commands are a library, so that a fuzzer can reach what they decode.

use stripeline_cli::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> std::process::ExitCode {
    stripeline_cli::main()
}
