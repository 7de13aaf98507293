//! Records which commit is being built, for `--version` and `status`. Outside a Git checkout, set `STRIPELINE_COMMIT`.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    // Code can lie in huge pages only if it is aligned to them: see `src/huge_pages.rs`.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    println!("cargo::rerun-if-env-changed=STRIPELINE_COMMIT");
    // Git appends to this file whenever HEAD moves.
    if let Some(log) = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]) {
        println!("cargo::rerun-if-changed={log}");
    }
    let commit = std::env::var("STRIPELINE_COMMIT").ok().or_else(|| git(&["rev-parse", "--short", "HEAD"]));
    println!("cargo::rustc-env=STRIPELINE_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
