//! `explain`: where a past checkpoint's time went. [`protocol::timelines`] says how that is known.

mod diagnosis;
pub mod json;
mod text;

use std::collections::btree_map::{BTreeMap, Entry};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use protocol::FileId;
use protocol::namespace::GetPaths;
use protocol::timelines::{Checkpoint, ListCheckpoints};
use serde_json::json;

use super::Admin;
use super::vantage::Vantage;
use crate::{accounts, process};

/// A mount reports a close with its next renewal, which the leader holds for up to 3 s.
const REPORT_DELAY: Duration = Duration::from_millis(3500);
/// Enough for every node of a large job's latest checkpoint.
const NODES_MAX: u32 = 4096;

const EXAMPLES: &str = "\
Examples:
  stripeline explain /mnt/scratch/run7/step40.ckpt
  stripeline explain --job 4711 /mnt/scratch
  stripeline explain --last 50                     (in a mount: all your jobs)";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Explain {
    /// A file that you have written; or any directory of the mount, for all your files [default: the current one, or else the cluster that --meta names]
    path: Option<PathBuf>,
    /// Only this batch job's checkpoints, by its SLURM_JOB_ID
    #[arg(long, value_name = "ID", value_parser = clap::builder::OsStringValueParser::new())]
    job: Option<OsString>,
    /// Only this user's. Root and holders of the key see everyone's, and others only their own
    #[arg(long, value_name = "NAME", value_parser = accounts::uid)]
    user: Option<u32>,
    /// List this many, the newest first
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=512))]
    last: u32,
    /// Explain the one at this place in the list [default: a file's newest, or a job's slowest]
    #[arg(long, value_name = "PLACE", value_parser = clap::value_parser!(u32).range(1..=512))]
    nth: Option<u32>,
    /// Answer at once, and so perhaps miss the closes of the last 3 s
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    admin: Admin,
}

impl Explain {
    pub fn run(self) -> Result<()> {
        let listed = process::block_on(self.fetch())?;
        let slowest =
            || (0..listed.len()).max_by_key(|&nth| listed[nth].0.took()).filter(|_| self.job.is_some());
        let chosen = self.nth.map(|nth| nth as usize - 1).or_else(slowest).unwrap_or(0);
        if chosen >= listed.len() {
            bail!("--nth {} is beyond the {} that are known", chosen + 1, listed.len());
        }
        let json = || {
            let all = listed.iter().map(|(checkpoint, path)| json::whole(checkpoint, path.as_deref()));
            json!({ "checkpoints": Vec::from_iter(all) })
        };
        self.admin.print(json, || {
            let named =
                Vec::from_iter(listed.iter().map(|(it, path)| (it.clone(), label(it, path.as_deref()))));
            let whole = text::whole(&named[chosen].0, &named[chosen].1);
            if named.len() > 1 { format!("{whole}\n{}", text::list(&named)) } else { whole }
        })
    }

    /// At least one checkpoint, each with its file's path if the user can see that.
    async fn fetch(&self) -> Result<Vec<(Checkpoint, Option<String>)>> {
        if self.job.as_ref().is_some_and(|job| job.is_empty()) {
            return Err(crate::Usage("--job is empty; give a SLURM_JOB_ID".into()).into());
        }
        let vantage = Vantage::find(&self.admin, self.path.as_deref()).await?;
        let own = rustix::process::geteuid().as_raw();
        if vantage.is_in_mount() && own != protocol::users::ROOT && self.user.is_some_and(|user| user != own)
        {
            bail!("only root may see another user's checkpoints");
        }
        let job = self
            .job
            .as_ref()
            .map(|job| job.as_bytes().iter().copied().take(protocol::mounts::MAX_JOB_ID).collect());
        let most = self.last.max(self.nth.unwrap_or(0));
        let query = ListCheckpoints { uid: self.user, job, file: vantage.file, most, most_nodes: NODES_MAX };
        // The reports of a checkpoint that has only just ended are still on their way, and nothing here can tell that there are none.
        if !self.no_wait {
            tokio::time::sleep(REPORT_DELAY).await;
        }
        let listed = vantage.call_service(query).await?;
        if listed.is_empty() {
            bail!(
                "no such checkpoint is known; `explain` knows the files that you wrote and closed through a mount in the last week, but sums up those that came many at a time: give a directory to see them"
            );
        }
        let (top, mut paths) = (vantage.top(), BTreeMap::new());
        for file in listed.iter().filter_map(|checkpoint| checkpoint.file) {
            if let Entry::Vacant(entry) = paths.entry(file) {
                entry.insert(path_of(&top, file).await?);
            }
        }
        let with_path = |it: Checkpoint| {
            let path = it.file.and_then(|file| paths[&file].clone());
            (it, path)
        };
        Ok(listed.into_iter().map(with_path).collect())
    }
}

async fn path_of(top: &Vantage, id: FileId) -> Result<Option<String>> {
    let page = top.call(GetPaths { id, directory: top.id, from: Default::default() }).await?;
    Ok(page.paths.first().map(|path| top.show(path)))
}

fn label(checkpoint: &Checkpoint, path: Option<&str>) -> String {
    match (path, checkpoint.file) {
        (Some(path), _) => path.to_owned(),
        (None, Some(file)) => format!("inode {file}, which is deleted or out of your sight"),
        (None, None) => "many files".to_owned(),
    }
}
