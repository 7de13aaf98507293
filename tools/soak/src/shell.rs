//! Runs the system's tools, and undoes what they did even if this process is killed.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Runs a script to its end, stopping at the first command that fails.
pub(crate) fn run(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output().context("cannot start sh")?;
    ensure!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// A shell that waits on a pipe from us, and then runs its last words. The kernel closes the pipe however we die.
pub(crate) struct Tether(Child);

impl Tether {
    /// `launcher` must exec the shell. This returns once it has.
    pub fn new(launcher: &[&str], last_words: &str) -> Result<Tether> {
        let script = format!("echo; read -r _; {last_words}");
        let mut command = Command::new("env");
        command.args(launcher).args(["sh", "-c", &script]).process_group(0);
        let mut tether = Tether(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let ready = BufReader::new(tether.0.stdout.take().context("no pipe")?).lines().next();
        ensure!(ready.is_some(), "`{}` failed", launcher.join(" "));
        Ok(tether)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}
