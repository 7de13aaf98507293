//! The `stripeline` binary. The commands are a library, so that a fuzzer can reach what they decode.

/// Small writes spend a tenth of their time in the system's allocator, and its arenas hold on to memory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    stripeline_cli::main()
}
