//! Everyday tools on files whose last writes a forced removal may have lost.

use harness::{Node, Plan, wait_until};

use super::{shell, succeed};
use crate::fixture::{self, json};

#[test]
fn no_tool_copies_a_file_of_suspect_size_and_it_can_still_be_listed_overwritten_and_deleted() {
    let cluster = fixture::launch(Plan { code: Some("2+2".into()), ..Plan::servers(8).mounts(1) });
    let (top, file) = (&cluster.mount_points()[0], cluster.mount_points()[0].join("empty"));
    succeed(&mut shell(r#"touch "$1""#, &[&file]));
    let members = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = fixture::connect(&cluster, &host::Host::real()).await;
        let group = client.open_path("empty").await.unwrap().layout().first_group();
        client.shutdown().await;
        client.servers().group(group).unwrap().members
    });
    let is_lost = |node: &Node| members[..3].iter().any(|it| it.address == cluster.address(*node));
    cluster.kill_all((0..8).map(Node::Store).filter(is_lost)).unwrap();
    for member in &members[..3] {
        let force = ["server", "remove", &member.address, "--force", "--trust-clocks"];
        wait_until("a dead server to be forced out", || Ok(cluster.run(&force).is_ok())).unwrap();
    }
    assert!(json(&cluster, "status")["findings"].to_string().contains("accept-losses"));

    for copy in ["tar -cf - empty", "cp empty copy", "cat empty"] {
        let output = shell(&format!(r#"cd "$1"; {copy}"#), &[top]).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains("Input/output error"), "{copy}: {complaint}");
    }
    let mend = r#"ls -l "$1" >/dev/null; echo new >"$1"; stat -c %s "$1"; cat "$1"; rm "$1""#;
    assert_eq!(succeed(&mut shell(mend, &[&file])), "4\nnew\n");
}
