//! Records which commit is being built, for `--version` and `status`. Outside a Git checkout, set `STRIPELINE_COMMIT`.
//! If the binary is built alone, as by `cargo install`, this also builds the preload library for it to carry.

use std::env;
use std::path::PathBuf;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Stable Cargo cannot depend on a package's shared library, so this runs a second Cargo.
fn build_preload() -> PathBuf {
    let [cargo, out, target, profile] =
        ["CARGO", "OUT_DIR", "TARGET", "PROFILE"].map(|name| env::var(name).expect("Cargo sets it"));
    let out = PathBuf::from(out).join("preload");
    let mut build = Command::new(cargo);
    build.args([
        "rustc",
        "--locked",
        "--package=stripeline-preload",
        "--crate-type=cdylib",
        "--target",
        &target,
    ]);
    build.args((profile == "release").then_some("--release")).arg("--target-dir").arg(&out);
    build.args(["--", "-Cstrip=debuginfo"]).env("CARGO_BUILD_BUILD_DIR", &out);
    assert!(build.status().is_ok_and(|status| status.success()), "cannot build the preload library");
    println!("cargo::rerun-if-changed=..\ncargo::rerun-if-changed=../../Cargo.lock");
    out.join(target).join(profile).join("libstripeline_preload.so")
}

fn main() {
    if !cfg!(feature = "preload-beside") {
        println!("cargo::rustc-env=STRIPELINE_EMBEDDED_PRELOAD={}", build_preload().display());
    }
    // Code can lie in huge pages only if it is aligned to them: see `src/huge_pages.rs`.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    println!("cargo::rerun-if-env-changed=STRIPELINE_COMMIT");
    // Git appends to this file whenever HEAD moves.
    if let Some(log) = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]) {
        println!("cargo::rerun-if-changed={log}");
    }
    let commit = env::var("STRIPELINE_COMMIT").ok().or_else(|| git(&["rev-parse", "--short", "HEAD"]));
    println!("cargo::rustc-env=STRIPELINE_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
