//! Which commands a lost lock file stops.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use harness::Node;

use super::super::open;
use super::{PROGRAMS, Site};

#[test]
fn as_root_a_lost_lock_stops_the_commands_that_its_user_runs_as_another_and_no_stranger() {
    let site = Site::new();
    fs::set_permissions(site.mount(0), Permissions::from_mode(0o777)).unwrap();
    let mut scenes = vec!["child", "orphan", "heir", "redirected", "stranger"];
    let may_log_in = super::shell("echo 61001 > /proc/self/loginuid", &[]).output().unwrap().status.success();
    scenes.extend(may_log_in.then_some("login"));
    let commands = Vec::from_iter(scenes.iter().zip(61_010..).map(|(scene, holder): (_, u32)| {
        for kind in ["lock", "data"] {
            let file = open(&site.mount(1).join(format!("{scene}.{kind}")));
            file.set_permissions(Permissions::from_mode(0o666)).unwrap();
        }
        let mut perl = site.run("perl");
        perl.arg(format!("{PROGRAMS}/guarded.pl")).arg(scene).arg(holder.to_string());
        let mut command = perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(command.stdout.take().unwrap()).lines();
        assert_eq!(said.next().unwrap().unwrap(), "ready");
        (command, said)
    }));

    site.cluster.pause(Node::Mount(0)).unwrap();
    scenes.iter().for_each(|scene| open(&site.mount(1).join(format!("{scene}.lock"))).lock().unwrap());
    site.cluster.resume(Node::Mount(0));

    let changes = scenes.iter().zip(commands).map(|(scene, (mut command, said))| {
        assert!(command.wait().unwrap().success());
        Vec::from_iter(said.map(|change| format!("{scene}: {}", change.unwrap())))
    });
    let allowed = ["small write", "large write", "truncate", "rename"].map(|it| format!("stranger: {it}"));
    assert_eq!(Vec::from_iter(changes.flatten()), allowed);
}
