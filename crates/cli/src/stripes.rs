//! `getstripe` and `setstripe`: a layout, through a path inside a mount. They need no key.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use fuse::striping::{self, FileStripes, MountWrites, Stripes, Striping};
use layout::Code;
use serde_json::{Value, json};

use crate::output::emit;
use crate::values;

#[derive(clap::Args)]
pub struct GetStripe {
    /// A file or directory inside a mount
    path: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline setstripe /mnt/scratch/logs --count 10
  stripeline setstripe /mnt/scratch/logs --buffered
  stripeline setstripe /mnt/scratch/database --no-buffered
  stripeline setstripe /mnt/scratch/small-calls --code 8+2
  stripeline setstripe /mnt/scratch/new-file --unit 64KiB")]
pub struct SetStripe {
    /// A directory, whose new files get this layout; or a new file, which is created with it
    path: PathBuf,
    /// The bytes that go to one server before the next takes its turn
    #[arg(long, value_name = "SIZE", value_parser = values::size::<u32>)]
    unit: Option<u32>,
    /// Spread over at least this many servers, in whole groups [default: all]
    #[arg(long, value_name = "N")]
    count: Option<u32>,
    /// One of the codes that `stripeline status` lists, for every chunk [default: the cluster's]
    #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
    code: Option<Code>,
    /// Buffer even appends and overwrites, while only one node has the file open. A shared file is then not written behind
    #[arg(long, group = "writes")]
    buffered: bool,
    /// Put every write on disk before it returns, on every mount that is not itself --buffered
    #[arg(long, group = "writes")]
    no_buffered: bool,
    /// Take back either of those, and write behind as usual
    #[arg(long, group = "writes")]
    write_behind: bool,
    /// The same as --write-behind, and it cancels --buffered. Old scripts have it
    #[arg(long, hide = true, conflicts_with = "no_buffered")]
    disjoint: bool,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

impl GetStripe {
    pub fn run(self) -> Result<()> {
        let (stripes, mount) = (get(&self.path)?, striping::mount_writes(&self.path)?);
        let (writes, explanation) = writes(&stripes, mount);
        if self.json {
            let mut json = as_json(&stripes);
            json["mount_may_buffer"] = (mount != MountWrites::UnreachedBySync).into();
            json["writes"] = writes.into();
            emit(&format!("{json:#}\n"))
        } else {
            emit(&format!("{}\n{}", self.path.display(), as_text(&stripes, explanation)?))
        }
    }
}

/// A directory that was once made disjoint has no setting for its writes.
fn get(path: &Path) -> Result<Stripes> {
    Ok(match striping::get(path)? {
        Stripes::Directory(old @ Striping { disjoint: Some(true), .. }) => {
            Stripes::Directory(Striping { buffered: None, disjoint: None, ..old })
        }
        stripes => stripes,
    })
}

impl SetStripe {
    pub fn run(self) -> Result<()> {
        let names_directory = self.path.as_os_str().as_encoded_bytes().ends_with(b"/");
        ensure!(
            !names_directory || self.path.is_dir(),
            "there is no directory {}; make it first",
            self.path.display()
        );
        let is_default = self.write_behind || self.disjoint;
        let buffered = ((self.buffered || self.no_buffered) && !is_default).then_some(self.buffered);
        let disjoint = buffered.map(|_| false);
        let mut striping =
            Striping { unit: self.unit, count: self.count, code: self.code, buffered, disjoint };
        // A directory's layout and its writes are chosen separately: setting only one of them keeps the other.
        if self.path.is_dir()
            && let Stripes::Directory(old) = get(&self.path)?
        {
            if buffered.is_none() && !is_default {
                (striping.buffered, striping.disjoint) = (old.buffered, old.disjoint);
            } else if (self.unit, self.count, self.code) == (None, None, None) {
                (striping.unit, striping.count, striping.code) = (old.unit, old.count, old.code);
            }
        }
        striping::set(&self.path, striping)?;
        if self.json { GetStripe { path: self.path, json: true }.run() } else { Ok(()) }
    }
}

fn as_json(stripes: &Stripes) -> Value {
    let FileStripes { code, first_code, unit, chunk, large_chunk, groups, servers, .. } = match stripes {
        Stripes::File(file) => file,
        Stripes::Directory(Striping { unit, count, code, .. }) => {
            let code = code.map(|code| code.to_string());
            return json!({
                "kind": "directory",
                "code": code,
                "unit": unit,
                "count": count,
                "buffered": setting(stripes) == Some(true),
                "disjoint": false,
            });
        }
    };
    let ids = Vec::from_iter(servers.keys().map(ToString::to_string));
    let servers = servers.iter().map(|(id, address)| json!({ "id": id.to_string(), "address": address }));
    let groups = groups.iter().map(|(id, members)| {
        json!({ "id": id.0, "servers": Value::from_iter(members.iter().filter_map(|&nth| ids.get(nth).cloned())) })
    });
    json!({
        "kind": "file",
        "code": code.to_string(),
        "first_code": first_code.map(|code| code.to_string()),
        "unit": unit,
        "chunk": chunk,
        "large_chunk": large_chunk,
        "count": servers.len(),
        "buffered": setting(stripes) == Some(true),
        "disjoint": false,
        "servers": Value::from_iter(servers),
        "groups": Value::from_iter(groups),
    })
}

/// See [`Striping::buffered`].
fn setting(stripes: &Stripes) -> Option<bool> {
    match stripes {
        Stripes::File(file) => (file.buffered || !file.takes_claims).then_some(file.buffered),
        Stripes::Directory(striping) => striping.buffered,
    }
}

/// What this mount does with writes there: a word for programs, and the same for people.
fn writes(stripes: &Stripes, mount: MountWrites) -> (&'static str, &'static str) {
    match (setting(stripes), mount) {
        (Some(false), MountWrites::UnreachedBySync | MountWrites::Behind | MountWrites::Synchronous) => {
            ("synchronous", "on disk at once")
        }
        (_, MountWrites::UnreachedBySync) => (
            "synchronous",
            "on disk at once, but only on this mount, which `sync` does not reach; see `mount --ignore-syncfs`",
        ),
        (Some(true), _) => ("buffered", "buffered"),
        (_, MountWrites::Buffered) => ("buffered", "buffered, because this mount is --buffered"),
        (None, MountWrites::Synchronous) => {
            ("synchronous", "on disk at once, because this mount is --synchronous")
        }
        (None, MountWrites::Behind) => ("behind", "written behind, and on disk by fsync or close"),
    }
}

fn as_text(stripes: &Stripes, writes: &str) -> Result<String> {
    let FileStripes { code, first_code, unit, chunk, large_chunk, groups, servers, .. } = match stripes {
        Stripes::File(file) => file,
        Stripes::Directory(Striping { unit, count, code, .. }) => {
            let shown =
                |value: &Option<u32>| value.map_or("the default".to_owned(), |value| value.to_string());
            return Ok(format!(
                "  code   {}\n  unit   {}\n  count  {}\n  writes {}\n",
                code.map_or("the default".to_owned(), |code| code.to_string()),
                shown(unit),
                shown(count),
                writes
            ));
        }
    };
    let first = first_code.map(|code| format!(", and {code} for the first chunk")).unwrap_or_default();
    let later = large_chunk
        .map(|size| format!(", and {size} after the first {}", layout::SMALL_CHUNKS))
        .unwrap_or_default();
    let mut text = format!(
        "  code   {code}{first}\n  unit   {unit}\n  chunk  {chunk}{later}\n  count  {}\n  writes {}\n",
        servers.len(),
        writes
    );
    writeln!(text, "\n  server  id                address")?;
    for (number, (id, address)) in servers.iter().enumerate() {
        writeln!(text, "  {number:6}  {id}  {address}")?;
    }
    writeln!(text, "\n   group  servers, by seat")?;
    for (group, members) in groups {
        let numbers = members.iter().map(|number| format!("{number:3}"));
        writeln!(text, "  {group:6} {}", Vec::from_iter(numbers).join(" "))?;
    }
    Ok(text)
}
