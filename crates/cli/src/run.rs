//! `run`: becomes a program, with the preload library in it and in all that it starts.

mod inherited;

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use protocol::guest::{DIRECT_READS_VARIABLE, LARGE_BUFFERS_VARIABLE};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline run -- dd if=/dev/zero of=/mnt/scratch/big bs=64M count=64
  mpirun -n 512 stripeline run -- ./model")]
pub struct Run {
    /// The preload library [default: the one that came with this binary]
    #[arg(long, value_name = "FILE", env = "STRIPELINE_PRELOAD")]
    library: Option<PathBuf>,
    /// Does nothing, because nodes that share a file now write it behind. Old job scripts have it
    #[arg(long, hide = true)]
    disjoint: bool,
    /// Have stdio and gfortran buffer 1 MiB, which speeds up small writes. Only `fsync` may then report a failed write, and a
    /// Fortran `READ` may give records from before another program's write
    #[arg(long)]
    large_buffers: bool,
    // It takes work off the mount. It is off because such reads lose read-ahead: see `journal/strided-reads.md`.
    /// Have reads of 32 KiB to 4 MiB go around the mount too. They are usually slower that way. Try it for scattered reads by so
    /// many ranks that the mount's threads are all busy
    #[arg(long)]
    direct_reads: bool,
    /// The program, and its arguments
    #[arg(value_name = "CMD", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let mut preload = self.library()?.into_os_string();
        if let Some(others) = env::var_os("LD_PRELOAD").filter(|others| !others.is_empty()) {
            // Ours goes last, so that profilers still see the calls that it takes.
            preload = OsString::from_iter([others.as_os_str(), ":".as_ref(), &preload]);
        }
        let (program, arguments) = self.command.split_first().context("there is no program to run")?;
        let switches =
            [(self.large_buffers, LARGE_BUFFERS_VARIABLE), (self.direct_reads, DIRECT_READS_VARIABLE)];
        let switches = switches.into_iter().filter(|&(is_on, _)| is_on);
        // AddressSanitizer refuses to start unless it is the first library loaded. The user's own options follow, and win.
        let mut sanitizer = OsString::from("verify_asan_link_order=0:");
        sanitizer.extend(env::var_os("ASAN_OPTIONS"));
        let variables = [("LD_PRELOAD", preload), ("ASAN_OPTIONS", sanitizer)];
        let mut command = Command::new(program);
        command.args(arguments).envs(variables);
        command.envs(switches.map(|(_, name)| (OsStr::from_bytes(name.to_bytes()), "1")));
        if self.large_buffers {
            command.envs(fortran_buffers());
        }
        let error = inherited::pass_on(&mut command).exec();
        Err(error).with_context(|| format!("cannot run {}", program.display()))
    }

    fn library(&self) -> Result<PathBuf> {
        let library = self.library.clone().map_or_else(crate::preload_library::find, Ok)?;
        let library =
            fs::canonicalize(&library).with_context(|| format!("cannot use {}", library.display()))?;
        let is_plain = !library.as_os_str().as_bytes().iter().any(|byte| b": ".contains(byte));
        ensure!(
            is_plain,
            "the loader cannot take {}; move it to a path with no space or colon",
            library.display()
        );
        Ok(library)
    }
}

/// Has gfortran write in pieces of 1 MiB, unless the user has chosen a size. It would buffer `stderr` likewise if that is a
/// file, so formatted output is then left as it is.
fn fortran_buffers() -> impl Iterator<Item = (&'static str, &'static str)> {
    let is_stderr_a_file = fs::metadata("/dev/stderr").is_ok_and(|stderr| stderr.is_file());
    let formatted = (!is_stderr_a_file).then_some("GFORTRAN_FORMATTED_BUFFER_SIZE");
    let names = formatted.into_iter().chain(["GFORTRAN_UNFORMATTED_BUFFER_SIZE"]);
    names.filter(|name| env::var_os(name).is_none()).map(|name| (name, "1048576"))
}
