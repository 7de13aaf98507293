//! Tells the linker the library's name, and that `dlclose` must leave it be, for its threads outlive its calls.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libstripeline.so,-z,nodelete");
    println!("cargo::rustc-cdylib-link-arg={}", include!("../bypass/link_flag.rs"));
}
