//! Who may see which checkpoints, and what the status page draws. `faults/mounted/explain.rs` has the causes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use fuse::control::Channel;
use harness::{Node, wait_until};
use protocol::FileId;
use protocol::timelines::ListCheckpoints;

use super::syscalls::as_user_in;
use super::{launch_for_users, on_both, shell, succeed};
use crate::admin::watching::{browse, request, restart_with_http};
use crate::fixture::{BINARY, assert_refused, json};

const ANN: u32 = 61_001;
const BOB: u32 = 61_002;

#[test]
fn a_job_is_explained_to_its_user_alone_and_the_page_draws_it_without_a_name_as_root() {
    let cluster = launch_for_users();
    let (_store, http) = restart_with_http(&cluster, Node::Store(4));
    let [here, there] = on_both(&cluster, "run");
    succeed(&mut shell(r#"mkdir -m 777 "$1""#, &[&here]));
    // The shell outlives its writes, so that the mounts can read its job's id however busy the machine is.
    let job =
        r#"exec 3<>"$1/secret" 4<>"$2/secret"; printf %2000000s x >&3; printf %1000000s y >&4; sleep 2"#;
    succeed(shell(job, &[&here, &there]).uid(ANN).gid(ANN).env("SLURM_JOB_ID", "job4712"));

    let list = |user, query: &ListCheckpoints| {
        let query = ListCheckpoints { most: 10, most_nodes: 10, ..query.clone() };
        as_user_in(user, &[], || Channel::open(&there)?.call(query)).unwrap()
    };
    let file = Some(FileId(fs::metadata(here.join("secret")).unwrap().ino()));
    let queries = [
        ListCheckpoints { job: Some(b"job4712".into()), ..Default::default() },
        ListCheckpoints { uid: Some(ANN), file, ..Default::default() },
        ListCheckpoints::default(),
    ];
    wait_until("both reports", || Ok(list(ANN, &queries[0]).iter().any(|it| it.node_count == 2))).unwrap();
    for query in &queries {
        assert_eq!([ANN, BOB, 0].map(|user| list(user, query).len()), [1, 0, 1], "{query:?}");
    }

    let keyless = |words: &str| {
        let mut command = Command::new(BINARY);
        command.env_clear().current_dir(&there).args(["explain", "--no-wait"]).args(words.split(' '));
        command
    };
    let text = succeed(&mut keyless("--job job4712"));
    assert!(text.contains("/run/secret\n2.86 MiB by 2 nodes in ") && text.contains("\nDo: "), "{text}");
    assert_eq!(succeed(&mut keyless("secret")), text);
    assert_eq!(json(&cluster, "explain --no-wait --user 61001")["checkpoints"][0]["path"], "/run/secret");
    assert_refused(&mut keyless("--job 4713"), 1, "no such checkpoint is known");
    assert_refused(&mut keyless("--nth 2"), 1, "beyond the 1 that are known");

    let page = browse(&cluster, &http);
    assert_eq!(
        (page.matches("<g class=\"node\">").count(), page.matches(">2.9 MiB</td>").count()),
        (2, 1),
        "{page}"
    );
    let public = request(&http, "GET /checkpoints.json");
    assert!(["secret", "job", "uid", "inode"].iter().all(|word| !public.contains(word)), "{public}");
}
