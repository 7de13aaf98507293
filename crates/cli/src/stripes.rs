//! `getstripe` and `setstripe`: a layout, through a path inside a mount. They need no key.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;
use fuse::striping::{self, FileStripes, Stripes, Striping};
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
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

impl GetStripe {
    pub fn run(self) -> Result<()> {
        let stripes = striping::get(&self.path)?;
        if self.json {
            emit(&format!("{:#}\n", as_json(&stripes)))
        } else {
            emit(&format!("{}\n{}", self.path.display(), as_text(&stripes)?))
        }
    }
}

impl SetStripe {
    pub fn run(self) -> Result<()> {
        striping::set(&self.path, Striping { unit: self.unit, count: self.count })?;
        if self.json { GetStripe { path: self.path, json: true }.run() } else { Ok(()) }
    }
}

fn as_json(stripes: &Stripes) -> Value {
    let FileStripes { code, unit, chunk, groups, servers } = match stripes {
        Stripes::File(file) => file,
        Stripes::Directory(Striping { unit, count }) => {
            return json!({ "kind": "directory", "unit": unit, "count": count });
        }
    };
    let servers = servers.iter().map(|(id, address)| json!({ "id": id.to_string(), "address": address }));
    let groups = groups.iter().map(|(id, members)| {
        json!({ "id": id.0, "servers": Value::from_iter(members.iter().map(ToString::to_string)) })
    });
    json!({
        "kind": "file",
        "code": code.to_string(),
        "unit": unit,
        "chunk": chunk,
        "count": servers.len(),
        "servers": Value::from_iter(servers),
        "groups": Value::from_iter(groups),
    })
}

fn as_text(stripes: &Stripes) -> Result<String> {
    let FileStripes { code, unit, chunk, groups, servers } = match stripes {
        Stripes::File(file) => file,
        Stripes::Directory(Striping { unit, count }) => {
            let shown =
                |value: &Option<u32>| value.map_or("the default".to_owned(), |value| value.to_string());
            return Ok(format!("  unit   {}\n  count  {}\n", shown(unit), shown(count)));
        }
    };
    let mut text =
        format!("  code   {code}\n  unit   {unit}\n  chunk  {chunk}\n  count  {}\n", servers.len());
    writeln!(text, "\n  server  id                address")?;
    for (number, (id, address)) in servers.iter().enumerate() {
        writeln!(text, "  {number:6}  {id}  {address}")?;
    }
    writeln!(text, "\n   group  servers, by seat")?;
    for (group, members) in groups {
        let numbers = members.iter().map(|id| format!("{:3}", servers.range(..id).count()));
        writeln!(text, "  {group:6} {}", Vec::from_iter(numbers).join(" "))?;
    }
    Ok(text)
}
