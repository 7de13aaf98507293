//! `manuals`: man pages and shell completions. They come from the flags' own definitions, so they stay true.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Cli;

const NAME: &str = "stripeline";
/// Where Debian's shells look.
const COMPLETIONS: [(Shell, &str, &str); 3] = [
    (Shell::Bash, "bash-completion/completions", "stripeline"),
    (Shell::Fish, "fish/vendor_completions.d", "stripeline.fish"),
    (Shell::Zsh, "zsh/vendor-completions", "_stripeline"),
];

#[derive(clap::Args)]
pub struct Manuals {
    /// The directory that will be /usr/share
    share: PathBuf,
}

impl Manuals {
    pub fn run(self) -> Result<()> {
        self.write().with_context(|| format!("cannot write in {}", self.share.display()))
    }

    fn write(&self) -> io::Result<()> {
        for (shell, directory, file) in COMPLETIONS {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), NAME, &mut script);
            fs::write(self.directory(directory)?.join(file), script)?;
        }
        clap_mangen::generate_to(Cli::command(), self.directory("man/man1")?)
    }

    fn directory(&self, name: &str) -> io::Result<PathBuf> {
        let path = self.share.join(name);
        fs::create_dir_all(&path).map(|()| path)
    }
}
