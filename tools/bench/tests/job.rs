//! The benchmark itself, on a plain directory: it must notice damage, and its processes must meet.

use std::fs;
use std::os::unix::fs::FileExt;
use std::thread;

use stripeline_bench::{Error, Job, Mounts, Place, Report, Result, run};
use tempfile::TempDir;

fn job() -> Job {
    Job { call: 1000, read_call: 3000, ..Job::new("file", 7, 5, 10_007) }
}

/// Runs a job in these places at once, with threads for processes.
fn run_in(dir: &TempDir, job: &Job, places: &[(usize, usize)]) -> Vec<Result<Option<Report>>> {
    let door = Mounts(vec![dir.path().into()]);
    thread::scope(|scope| {
        let start = |&(index, count)| {
            let door = &door;
            scope.spawn(move || run(job, Place::new(index, count)?, door, &()))
        };
        let processes: Vec<_> = places.iter().map(start).collect();
        processes.into_iter().map(|process| process.join().expect("no panic")).collect()
    })
}

fn alone(dir: &TempDir, job: &Job) -> Result<Report> {
    Ok(run_in(dir, job, &[(0, 1)]).remove(0)?.expect("the leader reports"))
}

/// Leaves a checkpoint, and gives the job that reads it.
fn written(dir: &TempDir) -> Job {
    let report = alone(dir, &Job { keep: true, read_ranks: 0, ..job() }).expect("a plain directory works");
    Job { restart_from: Some(report.seed), ..job() }
}

fn damage(dir: &TempDir, offset: u64) {
    let file = fs::File::options().write(true).open(dir.path().join("file")).expect("it was kept");
    file.write_all_at(&[0; 8], offset).expect("a plain directory works");
}

#[test]
fn a_kept_file_verifies_until_it_is_damaged_or_grows() {
    let dir = TempDir::new().unwrap();
    let restart = written(&dir);
    assert!(alone(&dir, &restart).unwrap().restart.is_some());
    damage(&dir, 50_000);
    assert!(matches!(alone(&dir, &restart), Err(Error::WrongByte { offset: 50_000..50_008, .. })));
    damage(&dir, restart.bytes());
    assert!(matches!(alone(&dir, &restart), Err(Error::WrongSize { .. })));
}

#[test]
fn a_file_that_exists_is_replaced_only_on_request() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("file"), "precious").unwrap();
    assert!(matches!(alone(&dir, &job()), Err(Error::Exists(_))));
    assert_eq!(fs::read(dir.path().join("file")).unwrap(), b"precious");
    alone(&dir, &Job { replace: true, ..job() }).unwrap();
}

#[test]
fn processes_meet_share_the_ranks_and_leave_nothing_behind() {
    let dir = TempDir::new().unwrap();
    let places = Vec::from_iter((0..6).rev().map(|index| (index, 6)));
    let reports: Vec<Report> = run_in(&dir, &job(), &places).into_iter().flat_map(Result::unwrap).collect();
    let [report] = &reports[..] else { panic!("only the leader reports") };
    assert_eq!(report.checkpoint.as_ref().unwrap().calls.count, 7 * 11);
    assert_eq!(report.restart.as_ref().unwrap().calls.count, 5 * 5);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn a_wrong_byte_in_one_process_fails_them_all() {
    let dir = TempDir::new().unwrap();
    let restart = written(&dir);
    damage(&dir, restart.bytes() - 8);
    for outcome in run_in(&dir, &restart, &[(0, 3), (1, 3), (2, 3)]) {
        assert!(outcome.unwrap_err().to_string().contains("WRONG DATA"));
    }
}
