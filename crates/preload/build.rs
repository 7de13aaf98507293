//! Passes on the linker's flag that a library with the direct path needs.

fn main() {
    println!("cargo::rustc-cdylib-link-arg={}", include!("../bypass/link_flag.rs"));
}
