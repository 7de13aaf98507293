//! `quota`: sets limits on bytes and files, and shows them beside what is used.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use protocol::namespace::{Account, GetQuotas, ListQuotas, Quota, SetQuota};
use serde_json::{Value, json};

use super::Admin;
use super::table::{bytes, table};
use super::vantage::Vantage;
use crate::{accounts, process, values};

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "\
Examples:
  stripeline quota /mnt/scratch/ocean
  stripeline quota set --user ann --bytes 20TiB --files 1M
  stripeline quota set --dir /mnt/scratch/ocean --bytes none
  stripeline quota list"
)]
pub struct Quotas {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    show: Location,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set or lift limits. Needs root or the key
    Set(Set),
    /// Show every quota. Needs root or the key
    List(Location),
}

#[derive(clap::Args)]
struct Location {
    /// A path inside a mount [default: the current directory, or the root of the cluster that --meta names]
    path: Option<PathBuf>,
    #[command(flatten)]
    admin: Admin,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("account").required(true))]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
struct Set {
    /// Limit all that this user owns. A name or a number
    #[arg(long, group = "account", value_parser = accounts::uid)]
    user: Option<u32>,
    /// Limit all that belongs to this group. A name or a number
    #[arg(long, group = "account", value_parser = accounts::gid)]
    group: Option<u32>,
    /// Limit all that lies below this directory, whoever owns it
    #[arg(long, group = "account", value_name = "PATH", conflicts_with = "path")]
    dir: Option<PathBuf>,
    /// The most bytes, without holes and parity. `none` or 0 lifts the limit
    #[arg(long, group = "limits", value_name = "SIZE", value_parser = |text: &str| limit(text, values::size))]
    bytes: Option<u64>,
    /// The most files and directories, such as 500k or 1M. `none` or 0 lifts the limit
    #[arg(long, group = "limits", value_name = "COUNT", value_parser = |text: &str| limit(text, count))]
    files: Option<u64>,
    #[command(flatten)]
    location: Location,
}

/// Each quota with its account's name. A directory that has no path from here has none.
type Rows = Vec<(Quota, Option<String>)>;

impl Quotas {
    pub fn run(self) -> Result<()> {
        let (location, rows) = match &self.command {
            None => (&self.show, process::block_on(self.show.own())?),
            Some(Command::List(location)) => (location, process::block_on(location.all())?),
            Some(Command::Set(set)) => (&set.location, process::block_on(set.apply())?),
        };
        location
            .admin
            .print(|| json!({ "quotas": Value::from_iter(rows.iter().map(row_json)) }), || text(&rows))
    }
}

impl Location {
    async fn own(&self) -> Result<Rows> {
        let vantage = Vantage::find(&self.admin, self.path.as_deref()).await?;
        let (quotas, directory) = (vantage.call(GetQuotas(vantage.id)).await?, vantage.path.clone());
        let path =
            |levels| directory.ancestors().nth(levels).filter(|path| vantage.reaches(path)).map(escape);
        Ok(quotas.into_iter().map(|(quota, levels)| named(quota, path(levels))).collect())
    }

    async fn all(&self) -> Result<Rows> {
        let (top, mut rows) = (Vantage::find(&self.admin, self.path.as_deref()).await?.top(), Rows::new());
        loop {
            let after = rows.last().map(|(quota, _)| quota.account);
            let page = top.call(ListQuotas { directory: top.id, after }).await?;
            if page.is_empty() {
                return Ok(rows);
            }
            rows.extend(page.into_iter().map(|(quota, path)| named(quota, path.map(|path| top.show(&path)))));
        }
    }
}

impl Set {
    async fn apply(&self) -> Result<Rows> {
        let Location { path, admin } = &self.location;
        let vantage = Vantage::find(admin, self.dir.as_deref().or(path.as_deref())).await?;
        if let Some(path) = &self.dir {
            ensure!(!vantage.stands_for_file, "{} is not a directory", escape(path));
        }
        let account = self.user.map(Account::User).or(self.group.map(Account::Group));
        let account = account.unwrap_or(Account::Directory(vantage.id));
        let quota = vantage.call(SetQuota { account, bytes: self.bytes, files: self.files }).await?;
        Ok(vec![named(quota, Some(escape(&vantage.path)))])
    }
}

fn escape(path: &Path) -> String {
    fsck::escape(path.as_os_str().as_encoded_bytes())
}

fn named(quota: Quota, path: Option<String>) -> (Quota, Option<String>) {
    match quota.account {
        Account::User(uid) => (quota, Some(accounts::user_name(uid))),
        Account::Group(gid) => (quota, Some(accounts::group_name(gid))),
        Account::Directory(_) => (quota, path),
    }
}

fn row_json((Quota { account, limits, used }, name): &(Quota, Option<String>)) -> Value {
    let mut row = match account {
        Account::User(uid) => json!({ "kind": "user", "user": name, "uid": uid }),
        Account::Group(gid) => json!({ "kind": "group", "group": name, "gid": gid }),
        Account::Directory(id) => json!({ "kind": "dir", "path": name, "inode": id }),
    };
    (row["bytes"], row["files"]) = (used.bytes.into(), used.files.into());
    (row["bytes_limit"], row["files_limit"]) = (limits.bytes.into(), limits.files.into());
    row
}

fn text(rows: &Rows) -> String {
    let row = |(Quota { account, limits, used }, name): &(Quota, Option<String>)| {
        let (kind, number) = match *account {
            Account::User(uid) => ("user", uid.into()),
            Account::Group(gid) => ("group", gid.into()),
            Account::Directory(id) => ("dir", id.0),
        };
        let is_full = limits.bytes.is_some_and(|it| used.bytes >= it)
            || limits.files.is_some_and(|it| used.files >= it);
        [
            kind.to_owned(),
            name.clone().unwrap_or_else(|| format!("(inode {number})")),
            bytes(used.bytes),
            limits.bytes.map_or("none".to_owned(), bytes),
            used.files.to_string(),
            limits.files.map_or("none".to_owned(), |files| files.to_string()),
            if is_full { "FULL" } else { "" }.to_owned(),
        ]
    };
    if rows.is_empty() {
        return "There are no quotas.\n".to_owned();
    }
    table(["KIND", "NAME", "BYTES", "LIMIT", "FILES", "LIMIT", ""], 2, rows.iter().map(row))
}

/// Zero stands for no limit, as in `setquota`.
fn limit(text: &str, parse: fn(&str) -> Result<u64, String>) -> Result<u64, String> {
    let is_lifted = ["none", "unlimited", "off"].contains(&&*text.trim().to_lowercase());
    if is_lifted { Ok(0) } else { parse(text) }
}

/// A number of files. Unlike those of a size, its multiples are powers of 1,000.
fn count(text: &str) -> Result<u64, String> {
    let format = parse_size::Config::new().with_byte_suffix(parse_size::ByteSuffix::Deny);
    format.parse_size(text.trim()).map_err(|_| "write a count such as 5000, 500k or 1M".to_owned())
}

#[test]
fn limits_read_as_people_write_them() {
    assert_eq!(
        ["5000", " 500k", "1.5M", "None"].map(|text| limit(text, count)),
        [5000, 500_000, 1_500_000, 0].map(Ok)
    );
    assert!(["", "-1", "1MiB", "many"].iter().all(|text| limit(text, count).is_err()));
}
