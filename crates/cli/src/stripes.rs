//! `getstripe` and `setstripe`: a layout, through a path inside a mount. They need no key.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use fuse::striping::{self, FileStripes, Stripes, Striping};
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
  stripeline setstripe /mnt/scratch/netcdf --buffered
  stripeline setstripe /mnt/scratch/checkpoints --disjoint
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
    /// Buffer writes to the files. If a node dies, it loses what was not yet synced
    #[arg(long, conflicts_with = "no_buffered")]
    buffered: bool,
    /// Buffer them on several nodes at once. You promise that no node reads or overwrites another's bytes before a sync.
    /// Not for MPI-IO. --buffered alone takes the promise back
    #[arg(long, conflicts_with = "no_buffered")]
    disjoint: bool,
    /// Put every write on disk before it returns, on every mount
    #[arg(long)]
    no_buffered: bool,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

impl GetStripe {
    pub fn run(self) -> Result<()> {
        let (stripes, may_buffer) = (striping::get(&self.path)?, striping::may_buffer(&self.path)?);
        if self.json {
            let mut json = as_json(&stripes);
            json["mount_may_buffer"] = may_buffer.into();
            emit(&format!("{json:#}\n"))
        } else {
            emit(&format!("{}\n{}", self.path.display(), as_text(&stripes, may_buffer)?))
        }
    }
}

impl SetStripe {
    pub fn run(self) -> Result<()> {
        let names_directory = self.path.as_os_str().as_encoded_bytes().ends_with(b"/");
        ensure!(
            !names_directory || self.path.is_dir(),
            "there is no directory {}; make it first",
            self.path.display()
        );
        let buffered = (self.buffered || self.disjoint || self.no_buffered).then_some(!self.no_buffered);
        let disjoint = buffered.map(|_| self.disjoint);
        let mut striping =
            Striping { unit: self.unit, count: self.count, code: self.code, buffered, disjoint };
        // A directory's layout and its buffering are chosen separately: setting only one of them keeps the other.
        if self.path.is_dir()
            && let Stripes::Directory(old) = striping::get(&self.path)?
        {
            let sets_buffering_only =
                buffered.is_some() && (self.unit, self.count, self.code) == (None, None, None);
            striping = striping.or(if sets_buffering_only {
                old
            } else {
                Striping { buffered: old.buffered, disjoint: old.disjoint, ..Striping::default() }
            });
        }
        striping::set(&self.path, striping)?;
        if self.json { GetStripe { path: self.path, json: true }.run() } else { Ok(()) }
    }
}

fn as_json(stripes: &Stripes) -> Value {
    let FileStripes { code, first_code, unit, chunk, large_chunk, buffered, disjoint, groups, servers } =
        match stripes {
            Stripes::File(file) => file,
            Stripes::Directory(Striping { unit, count, code, buffered, disjoint }) => {
                let (code, buffered) = (code.map(|code| code.to_string()), *buffered == Some(true));
                return json!({
                    "kind": "directory",
                    "code": code,
                    "unit": unit,
                    "count": count,
                    "buffered": buffered,
                    "disjoint": *disjoint == Some(true),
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
        "buffered": buffered,
        "disjoint": disjoint,
        "servers": Value::from_iter(servers),
        "groups": Value::from_iter(groups),
    })
}

fn writes(buffered: bool, disjoint: bool, may_buffer: bool) -> String {
    let chosen = match (buffered, disjoint) {
        (false, _) => return "on disk at once".into(),
        (true, false) => "buffered",
        (true, true) => "buffered, disjoint",
    };
    let exception = ", but not on this mount, which `sync` does not reach; see `mount --ignore-syncfs`";
    format!("{chosen}{}", if may_buffer { "" } else { exception })
}

fn as_text(stripes: &Stripes, may_buffer: bool) -> Result<String> {
    let FileStripes { code, first_code, unit, chunk, large_chunk, buffered, disjoint, groups, servers } =
        match stripes {
            Stripes::File(file) => file,
            Stripes::Directory(Striping { unit, count, code, buffered, disjoint }) => {
                let shown =
                    |value: &Option<u32>| value.map_or("the default".to_owned(), |value| value.to_string());
                return Ok(format!(
                    "  code   {}\n  unit   {}\n  count  {}\n  writes {}\n",
                    code.map_or("the default".to_owned(), |code| code.to_string()),
                    shown(unit),
                    shown(count),
                    writes(*buffered == Some(true), *disjoint == Some(true), may_buffer)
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
        writes(*buffered, *disjoint, may_buffer)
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
