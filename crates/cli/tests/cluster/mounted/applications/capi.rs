//! The C API, as a program finds it once it is installed: by its pkg-config file.

use std::process::Command;

use harness::Plan;

use super::super::succeed;
use super::{Site, library};
use crate::fixture::{json, launch};

pub(super) fn install_and_build(site: &Site, source: &str) -> impl Fn() -> Command + use<> {
    let program = site.build(&format!(
        "mkdir -p lib/pkgconfig; cp -r $2/crates/capi/include .; cp $2/crates/capi/stripeline.pc lib/pkgconfig
         ln -s '{}' lib
         flags=$(PKG_CONFIG_PATH=lib/pkgconfig pkg-config --cflags --libs stripeline)
         cc -O2 -Wall -Werror -o program {source} $flags -Wl,-rpath,$PWD/lib",
        library("libstripeline.so").display()
    ));
    move || {
        let mut command = Command::new(&program);
        command.env("STRIPELINE_DIRECT_READS", "1");
        command
    }
}

#[test]
fn every_function_works_around_the_mount_and_on_other_file_systems() {
    let site = Site::new();
    let (program, path) = (install_and_build(&site, "$1/api.c"), site.mount(0).join("file"));
    let mut layout = String::new();
    assert!(site.through_mounts(|| layout = succeed(program().arg(&path))) < 100_000);

    let stripes = json(&site.cluster, &format!("getstripe {}", path.display()));
    let groups = stripes["groups"].as_array().unwrap().len();
    assert_eq!(layout, format!("2+2 {} {} {groups}\n", stripes["unit"], stripes["chunk"]));
    assert_eq!(succeed(program().arg(site.workshop.path().join("local"))), "none\n");
}

#[test]
fn the_example_runs() {
    let site = Site::new();
    let said = succeed(install_and_build(&site, "$2/examples/columns.c")().arg(site.mount(0).join("matrix")));
    assert!(said.contains("4700800 bytes in 100 ranges"), "{said}");
}

#[test]
fn a_write_to_a_buffered_file_survives_the_mount_once_it_has_returned() {
    let site = Site::with_mount_flags(&["--buffered"]);
    let source = r#"
        #include <fcntl.h>
        #include <signal.h>
        #include <stdlib.h>
        #include <stripeline.h>
        int main(int count, char **arguments) {
            stripeline_file *file = stripeline_open(arguments[1], O_RDWR | O_CREAT, 0644);
            return !file || stripeline_pwrite(file, "saved", 5, 0) != 5 || kill(atoi(arguments[2]), SIGKILL);
        }"#;
    std::fs::write(site.workshop.path().join("kill.c"), source).unwrap();
    let mount = site.cluster.pid(harness::Node::Mount(0)).unwrap();
    succeed(install_and_build(&site, "kill.c")().arg(site.mount(0).join("file")).arg(mount.to_string()));
    assert_eq!(std::fs::read(site.mount(1).join("file")).unwrap(), b"saved");
}

/// `api.c` checks every function's result. Around the mount, it sends less than 100,000 bytes through it.
fn assert_works_through_the_kernel(plan: Plan) {
    let site = Site { cluster: launch(plan), workshop: tempfile::TempDir::new().unwrap() };
    let (program, path) = (install_and_build(&site, "$1/api.c"), site.mount(0).join("file"));
    assert!(site.through_mounts(|| drop(succeed(program().arg(&path)))) > 100_000);

    let mut copy = site.run("dd");
    copy.args(["if=/dev/urandom", "of=copy", "bs=1M", "count=8", "iflag=fullblock"]);
    assert!(site.through_mounts(|| drop(succeed(&mut copy))) > 8 << 20);
    assert_eq!(std::fs::metadata(site.mount(1).join("copy")).unwrap().len(), 8 << 20);
}

#[test]
fn programs_go_through_the_kernel_on_a_mount_that_gives_no_capabilities() {
    let mount_flags = vec!["--no-capabilities".into()];
    assert_works_through_the_kernel(Plan { mount_flags, ..Plan::servers(5).mounts(2) });
}

#[test]
fn programs_go_through_the_kernel_if_the_servers_take_no_capabilities() {
    let store_flags = vec!["--no-capabilities".into()];
    assert_works_through_the_kernel(Plan { store_flags, ..Plan::servers(5).mounts(2) });
}
