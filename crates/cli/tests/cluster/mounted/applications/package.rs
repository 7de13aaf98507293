//! Each package, installed in a root of its own, and a cluster of nothing but the installed files.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use super::super::{shell, succeed};
use super::{REPOSITORY, library};
use crate::fixture::{BINARY, Running, assert_refused};

struct Installed(TempDir);

impl Installed {
    /// `install` is a script that packs the files in `built`, and installs the package in its directory.
    fn new(install: &str) -> Installed {
        let root = Installed(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let script = &format!(r#"mkdir built mnt; ln -s "$2" "$3" "$4" built; {install}"#);
        let [api, preload] = ["libstripeline.so", "libstripeline_preload.so"].map(library);
        succeed(shell(script, &[REPOSITORY.as_ref(), BINARY.as_ref(), &api, &preload]).current_dir(&root.0));
        root
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// A script that starts in the root, and finds its programs and its config file there. `$1` is the repository.
    fn shell(&self, script: &str) -> Command {
        let script = format!("PATH=$PWD/usr/bin:$PWD/usr/sbin:$PATH\n{script}");
        let mut shell = shell(&script, &[Path::new(REPOSITORY)]);
        shell.current_dir(&self.0).env("STRIPELINE_CONFIG", self.path("etc/stripeline/stripeline.toml"));
        shell.env("STRIPELINE_ANCHOR_DIR", self.path("anchors"));
        shell
    }

    /// Runs a unit's command as systemd would, on a machine that is one loopback address.
    fn start(&self, unit: &str, machine: &str) -> Running {
        let unit = fs::read_to_string(self.path(&format!("usr/lib/systemd/system/{unit}.service"))).unwrap();
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/")).unwrap();
        let command = command.replace("%H", machine).replace("0.0.0.0", machine).replace("%i", "7401");
        let command = command.replace("/srv", machine);
        Running::logging_to(
            &mut self.shell(&format!("exec {command}")),
            &self.path(&format!("{machine}.log")),
        )
    }
}

impl Drop for Installed {
    fn drop(&mut self) {
        // The mount's process ends with its mount.
        let _not_mounted = fuse::unmount(&self.path("mnt"));
    }
}

#[test]
fn a_cluster_runs_from_the_installed_files() {
    let install = r#"mkdir -p var/lib/dpkg
        package=$(DPKG_DEB_COMPRESSOR_TYPE=none "$1/packaging/build-deb" built .)
        PATH=$PATH:/usr/sbin:/sbin dpkg --root="$PWD" --log=log --force-depends,not-root -i "$package""#;
    run_a_cluster(&Installed::new(install));
}

#[test]
fn a_cluster_runs_from_the_files_of_the_rpm() {
    let install = r#"package=$("$1/packaging/build-rpm" built .)
        [ "$(rpm --dbpath "$PWD/db" -qp --configfiles "$package")" = /etc/stripeline/stripeline.toml ]
        rpm2archive - <"$package" | tar xz"#;
    run_a_cluster(&Installed::new(install));
}

fn run_a_cluster(root: &Installed) {
    let [second, third] = [(); 2].map(|()| rand::random_range(1..255));
    let machine = |index| format!("127.{second}.{third}.{index}");
    assert_refused(&mut root.shell("mount.stripeline stripeline mnt -o log=log"), 32, "no cluster is named");
    succeed(&mut root.shell(&format!(
        r#"stripeline keygen --encrypt-data etc/stripeline/key
           sed -i 's/^#meta = .*/meta = ["{}:7400"]/' etc/stripeline/stripeline.toml"#,
        machine(1)
    )));
    assert_refused(&mut root.shell("mount.stripeline stripeline mnt -o log=log,wait=0"), 32, "not mounted");
    assert_refused(
        &mut root.shell("mount.stripeline stripeline mnt -o log=log,fast"),
        32,
        "no mount option 'fast'",
    );

    let units =
        ["stripeline-meta", "stripeline-store", "stripeline-store", "stripeline-store", "stripeline-store@"];
    let _daemons = Vec::from_iter((1..).zip(units).map(|(index, unit)| root.start(unit, &machine(index))));
    succeed(&mut root.shell(
        r#"libraries=$(dirname usr/lib*/libstripeline.so)
           timeout 60 stripeline format --servers 4
           mount.stripeline stripeline "$PWD/mnt" -o rw,_netdev,nofail,deadline=1m,log=log
           stripeline run -- grep -q /usr/lib/stripeline/libstripeline_preload.so /proc/self/maps
           stripeline run -- dd if=$libraries/libstripeline.so of=mnt/copy bs=1M
           cmp $libraries/libstripeline.so mnt/copy
           stripeline getstripe mnt/copy
           if df -l mnt; then exit 1; fi

           cc -o columns "$1/examples/columns.c" $(PKG_CONFIG_PATH=$libraries/pkgconfig pkg-config --cflags --libs stripeline)
           LD_LIBRARY_PATH=$libraries ./columns mnt/matrix

           grep -qx 'fs.leases-enable = 0' usr/lib/sysctl.d/60-stripeline.conf
           zgrep -q advertise usr/share/man/man1/stripeline-store.1.gz
           bash -c '. usr/share/bash-completion/completions/stripeline; complete -p stripeline'"#,
    ));
}
