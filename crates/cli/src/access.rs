//! How a command finds its cluster and proves that it belongs.
//!
//! A flag wins over the environment, and the environment over the config file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use client::{Client, MetaLink};
use host::Host;
use protocol::meta::Counters;
use serde::Deserialize;
use transport::ClusterKey;

use crate::{Usage, key, values};

const DEFAULT_CONFIG: &str = "/etc/stripeline/stripeline.toml";
const CONFIG_FORM: &str = r#"write lines such as `meta = ["mds1:7400"]` and `key = "FILE"`"#;
/// How long a command tries to reach the metadata service: enough for an election.
const PATIENCE: Duration = Duration::from_secs(15);

/// The flags of every command that talks to a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Access {
    /// One or more nodes of the cluster; any live one leads to the rest
    #[arg(long, env = "STRIPELINE_META", value_name = "HOST:PORT,..")]
    #[arg(value_delimiter = ',', value_parser = values::address)]
    meta: Vec<String>,
    /// The cluster key, from `stripeline keygen`
    #[arg(long, env = "STRIPELINE_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// A TOML file that gives `meta` and `key` [default: /etc/stripeline/stripeline.toml]
    #[arg(long, env = "STRIPELINE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

/// The way into a cluster.
pub struct Entrance {
    /// Some of its nodes.
    pub meta: Vec<String>,
    /// Its key.
    pub key: ClusterKey,
}

impl Access {
    /// Whether a flag or the environment names a cluster.
    pub fn is_explicit(&self) -> bool {
        !self.meta.is_empty() || self.config.is_some()
    }

    /// The config file. The default one is passed over if both the cluster and the key are given, since it may be another cluster's.
    pub fn config(&self) -> Result<Config> {
        let complete = !self.meta.is_empty() && self.key.is_some();
        match self.config.as_deref() {
            Some(path) => Config::read(path),
            None if !complete && Path::new(DEFAULT_CONFIG).exists() => Config::read(DEFAULT_CONFIG.as_ref()),
            None => Ok(Config::default()),
        }
    }

    /// Whether the user has named no cluster or key, and the machine's config file gives that user none.
    pub fn is_lacking(&self) -> bool {
        self.meta.is_empty() && self.key.is_none() && self.config.is_none() && self.resolve().is_err()
    }

    /// Reads the config file, if it is needed, and the key.
    pub fn resolve(&self) -> Result<Entrance> {
        let config = self.config()?;
        let meta = if self.meta.is_empty() { config.meta } else { self.meta.clone() };
        if meta.is_empty() {
            return Err(missing("cluster", "--meta HOST:PORT", "STRIPELINE_META").into());
        }
        let key = self.key.clone().or(config.key);
        let key = key.ok_or_else(|| missing("key", "--key FILE", "STRIPELINE_KEY"))?;
        Ok(Entrance { meta, key: key::read(&key)? })
    }
}

impl Entrance {
    /// A link to the metadata service. Call it inside a runtime.
    pub fn meta_link(&self) -> MetaLink {
        MetaLink::new(&Host::real(), self.meta.clone(), self.key.clone()).with_deadline(Some(PATIENCE))
    }

    /// A client. Once connected it waits long for a cluster in trouble, but not for one that it never reached.
    pub async fn connect(&self, options: client::Options) -> client::Result<Client> {
        self.connect_on(&Host::real(), options).await
    }

    /// The same, with the client's tasks on `host`.
    pub async fn connect_on(&self, host: &Host, options: client::Options) -> client::Result<Client> {
        self.meta_link().call(Counters).await?;
        Client::connect(host, &self.meta, self.key.clone(), options).await
    }
}

fn missing(what: &str, flag: &str, variable: &str) -> Usage {
    Usage(format!("no {what} is named: give {flag}, set {variable}, or put it in {DEFAULT_CONFIG}"))
}

/// What a config file says.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    meta: Vec<String>,
    key: Option<PathBuf>,
    /// These three are flags of `mount`.
    #[serde(alias = "read-only")]
    pub(crate) read_only: bool,
    pub(crate) subdir: Option<PathBuf>,
    #[serde(alias = "root-squash")]
    pub(crate) root_squash: bool,
}

impl Config {
    fn read(path: &Path) -> Result<Config> {
        let unreadable = || format!("cannot read the config file {}", path.display());
        Config::parse(path, &std::fs::read_to_string(path).with_context(unreadable)?)
    }

    /// Reads `text`, which came from the file at `path`.
    pub fn parse(path: &Path, text: &str) -> Result<Config> {
        let name = path.display();
        let config: Config = toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let line = before.matches('\n').count() + 1;
            let is_odd_space = |letter: &char| letter.is_whitespace() && !letter.is_ascii();
            if let Some(space) = text.lines().nth(line - 1).and_then(|line| line.chars().find(is_odd_space)) {
                return Usage(format!(
                    "{name}, line {line}: {space:?} only looks like a space; type the line again"
                ));
            }
            if text.lines().nth(line - 1).is_some_and(|line| line.trim_start().starts_with("```")) {
                return Usage(format!("{name}, line {line}: this is a Markdown code fence; delete the line"));
            }
            Usage(format!("{name}, line {line}: {}; {CONFIG_FORM}", error.message().trim()))
        })?;
        let check = |text| values::address(text).map_err(|why| Usage(format!("{name}: {text:?}: {why}")));
        let meta =
            config.meta.iter().flat_map(|list| list.split(',')).map(check).collect::<Result<_, _>>()?;
        // A relative path starts at the config file, so that the two can move together. A blank one names no key.
        let key = config
            .key
            .filter(|key| !values::is_blank(key))
            .map(|key| path.parent().unwrap_or(path).join(key));
        Ok(Config { meta, key, ..config })
    }
}

#[test]
fn addresses_are_trimmed_and_split_as_on_the_command_line() {
    let config = Config::parse("config".as_ref(), r#"meta = ["a:1 ", "b:2, c:3"]"#).expect("it is valid");
    assert_eq!(config.meta, ["a:1", "b:2", "c:3"]);
}

#[test]
fn a_no_break_space_from_a_web_page_is_named() {
    let error =
        Config::parse("config".as_ref(), "meta = []\nkey =\u{a0}'key'").err().expect("TOML forbids it");
    assert!(error.to_string().contains(r"line 2: '\u{a0}' only looks like a space"), "{error}");
}

#[test]
fn a_blank_key_is_not_taken_for_the_config_files_directory() {
    for text in ["key = ''", "key = ' '"] {
        assert_eq!(Config::parse("/etc/config".as_ref(), text).expect("it is valid").key, None);
    }
}

#[test]
fn a_pasted_code_fence_is_named() {
    let error = Config::parse("config".as_ref(), "```toml\nmeta = []\n```").err().expect("it is no TOML");
    assert!(error.to_string().contains("line 1: this is a Markdown code fence"), "{error}");
}
