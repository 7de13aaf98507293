//! The C API, as a program finds it once it is installed: by its pkg-config file.

use std::process::Command;

use super::super::succeed;
use super::{Site, library};
use crate::fixture::json;

fn install_and_build(site: &Site, source: &str) -> impl Fn() -> Command {
    let program = site.build(&format!(
        "mkdir -p lib/pkgconfig; cp -r $2/crates/capi/include .; cp $2/crates/capi/stripeline.pc lib/pkgconfig
         ln -s '{}' lib
         flags=$(PKG_CONFIG_PATH=lib/pkgconfig pkg-config --cflags --libs stripeline)
         cc -O2 -Wall -Werror -o program {source} $flags -Wl,-rpath,$PWD/lib",
        library("libstripeline.so").display()
    ));
    move || Command::new(&program)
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
