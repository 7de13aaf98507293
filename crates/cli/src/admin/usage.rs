//! `usage`: bytes and files by user, group or directory, from the service's counters.

use std::cmp::Reverse;
use std::path::PathBuf;

use anyhow::Result;
use protocol::namespace::{Account, AccountKind, Amount, GetUsage, UsageRow};
use serde_json::{Value, json};

use super::Admin;
use super::table::{bytes, table};
use super::vantage::Vantage;
use crate::{accounts, process};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline usage /mnt/scratch
  stripeline usage --by dir /mnt/scratch/projects")]
pub struct ShowUsage {
    /// A directory inside a mount [default: the current one, or the root of the cluster that --meta names]
    path: Option<PathBuf>,
    /// What to list
    #[arg(long, value_enum, default_value_t = By::User, ignore_case = true)]
    by: By,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum By {
    /// Each user's files, in the whole file system. Only root sees other users
    #[value(alias = "users", alias = "uid")]
    User,
    /// Each group's files, in the whole file system. Only root sees groups that it is not in
    #[value(alias = "groups", alias = "gid")]
    Group,
    /// All that lies below PATH, and below each of its subdirectories that you may read
    #[value(alias = "dirs", alias = "directory")]
    Dir,
}

struct Report {
    by: By,
    /// Each account with its name, the largest first.
    rows: Vec<(String, UsageRow)>,
    is_counting: bool,
}

impl ShowUsage {
    pub fn run(self) -> Result<()> {
        let report = process::block_on(self.fetch())?;
        self.admin.print(|| report.json(), || report.text())
    }

    async fn fetch(&self) -> Result<Report> {
        let vantage = Vantage::find(&self.admin, self.path.as_deref()).await?;
        let kind = match self.by {
            By::User => AccountKind::User,
            By::Group => AccountKind::Group,
            By::Dir => AccountKind::Directory,
        };
        let name = |row: &UsageRow| match row.account {
            Account::User(uid) => accounts::user_name(uid),
            Account::Group(gid) => accounts::group_name(gid),
            Account::Directory(_) => vantage.show(&row.name),
        };
        let (mut report, mut next) = (Report { by: self.by, rows: Vec::new(), is_counting: false }, Some(0));
        while let Some(from) = next {
            let page = vantage.call(GetUsage { kind, directory: vantage.id, from }).await?;
            report.rows.extend(page.rows.into_iter().map(|row| (name(&row), row)));
            report.is_counting |= page.is_counting;
            next = page.next;
        }
        report.rows.sort_by_key(|(_, row)| (!row.name.is_empty(), Reverse((row.used.bytes, row.used.files))));

        let directory = vantage.path.clone();
        if self.by != By::Dir && self.path.is_some() && vantage.top().path != directory {
            eprintln!("note: these totals are for the whole file system; `--by dir` shows a directory's");
        }
        Ok(report)
    }
}

impl Report {
    fn json(&self) -> Value {
        let row = |(name, UsageRow { account, used, trashed, .. }): &(String, UsageRow)| {
            let mut row = match account {
                Account::User(uid) => json!({ "user": name, "uid": uid, "trash": trashed }),
                Account::Group(gid) => json!({ "group": name, "gid": gid }),
                Account::Directory(id) => json!({ "path": name, "inode": id }),
            };
            (row["bytes"], row["files"]) = (used.bytes.into(), used.files.into());
            row
        };
        json!({ "by": self.by, "counting": self.is_counting, "rows": Value::from_iter(self.rows.iter().map(row)) })
    }

    fn text(&self) -> String {
        let heading = match self.by {
            By::User => "USER",
            By::Group => "GROUP",
            By::Dir => "DIRECTORY",
        };
        let row = |(name, UsageRow { used, trashed, .. }): &(String, UsageRow)| {
            let trash = match trashed {
                Amount { files: 0, .. } => String::new(),
                Amount { files: 1, .. } => format!("and in the trash: {}, 1 file", bytes(trashed.bytes)),
                Amount { files, .. } => format!("and in the trash: {}, {files} files", bytes(trashed.bytes)),
            };
            [name.clone(), bytes(used.bytes), used.files.to_string(), trash]
        };
        let mut text = table([heading, "BYTES", "FILES", ""], 1, self.rows.iter().map(row));
        if self.is_counting {
            text += "\nStill counting, after an upgrade or a recount: these totals are too low.\n";
        }
        text
    }
}
