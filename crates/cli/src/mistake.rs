//! The error that makes a command exit with 2.

/// A mistake in what the user asked for.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

/// Keeps clap's complaint and its tips, on one line.
impl From<clap::Error> for Usage {
    fn from(error: clap::Error) -> Self {
        let text = error.to_string();
        let paragraphs = text.trim_start_matches("error: ").split("\n\n");
        let said = paragraphs.take_while(|it| !it.starts_with("Usage:") && !it.starts_with("For more"));
        let said = said.map(|it| Vec::from_iter(it.split_whitespace()).join(" "));
        Self(format!("{}; see --help", Vec::from_iter(said).join("; ")))
    }
}
