//! Plays the scripts in `testing/scenes`.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const RUN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/scenes/run");

/// A scene can miss its race, or fail to set itself up on a busy machine, so it is played this often.
const PLAYS: usize = 8;
/// No play begins after this long. One takes 300 s at most, and the test runner allows 1,200 s.
const LAST_START: Duration = Duration::from_secs(850);

/// For an open bug. Panics with the scene's verdict as soon as one play shows it. No other failure starts with its id.
pub(super) fn play(id: &str) {
    verdicts(id).for_each(drop);
}

/// For a fixed bug. So many plays must end with `ok`. Only one that says it could not set its scene up is repeated,
/// because a crash or a hang of the script may be the product's doing.
pub(super) fn play_up_to(plays: usize, id: &str) {
    let verdicts = verdicts(id).filter(|verdict| verdict != "INCONCLUSIVE");
    assert_eq!(Vec::from_iter(verdicts.take(plays)), vec!["ok"; plays], "the scene gave no verdict");
}

/// Plays the scene for each item, which is the first word of its last line.
fn verdicts(id: &str) -> impl Iterator<Item = String> {
    let began = Instant::now();
    (0..PLAYS).take_while(move |_| began.elapsed() < LAST_START).map(move |_| {
        let mut scene = Command::new(RUN);
        scene.arg(id.to_lowercase()).env("STRIPELINE", env!("CARGO_BIN_EXE_stripeline"));
        let output = scene.stderr(Stdio::inherit()).output().expect("the scene starts");
        let said = String::from_utf8_lossy(&output.stdout);
        println!("{}: {said}", output.status);
        let (verdict, what) = said.lines().last().and_then(|line| line.split_once(": ")).unwrap_or_default();
        assert!(verdict != "BUG", "{id}: {what}");
        verdict.to_owned()
    })
}
