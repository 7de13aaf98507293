//! Which opens set an access time.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

use super::{directories, shell, succeed};

#[test]
fn reading_running_and_listing_set_the_atime_and_other_opens_do_not() {
    let [here, there] = directories("atimes");
    let make = "cd $1; mkdir listed; cp /bin/true run; touch read quiet written; touch -d @1000 *";
    succeed(&mut shell(make, &[&here]));
    let is_old = |name: &str| fs::metadata(there.join(name)).unwrap().atime() == 1000;
    let (used, unused) = (["read", "run", "listed"], ["quiet", "written"]);
    assert!(used.into_iter().chain(unused).all(is_old));

    File::options().read(true).custom_flags(libc::O_NOATIME).open(here.join("quiet")).unwrap();
    succeed(&mut shell("cd $1; echo >>written; cat read; ./run; ls listed", &[&here]));
    harness::wait_until("new atimes", || Ok(!used.into_iter().any(is_old))).unwrap();
    assert!(unused.into_iter().all(is_old));
}
