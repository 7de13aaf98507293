//! The judge can convict: plain directories stand in for mounts that are stale, or that share nothing.

use std::fs;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::doors::Site;
use crate::hearing::BINARY;
use crate::stories::Progress;
use crate::{contests, stories};

fn site(dirs: &[&TempDir]) -> Site {
    Site::new(dirs.iter().map(|dir| dir.path().into()).collect(), &Command::new(BINARY))
}

#[test]
fn every_story_objects_to_a_step_that_was_lost() -> Result<()> {
    let dirs = [(); 2].map(|()| TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let (honest, forgetful) = (site(&[&dirs[0]]), site(&[&dirs[1]]));
    for (story, twin) in stories::begin_all(&honest)?.iter().zip(stories::begin_all(&forgetful)?) {
        let progress = Progress::default();
        for _ in 0..20 {
            let step = progress.take_step(&**story, &honest)?;
            story.inspect(&honest, 0, &progress.window())?;
            let verdict = twin.inspect(&forgetful, 0, &progress.window());
            assert!(verdict.is_err(), "{} missed the loss of step {step}", story.title());
            twin.advance(&forgetful, step)?;
        }
    }
    Ok(())
}

#[test]
fn every_contest_objects_to_mounts_that_share_nothing() -> Result<()> {
    let dirs = [(); 3].map(|()| TempDir::new().unwrap());
    let (honest, split) = (site(&[&dirs[0], &dirs[0]]), site(&[&dirs[1], &dirs[2]]));
    for (site, is_honest) in [(honest, true), (split, false)] {
        for contest in contests::begin_all(&site)? {
            let turns = [0, 1, 0].into_iter().try_for_each(|mount| contest.take_turn(&site, mount));
            let verdict = turns.and_then(|()| contest.judge(&site, 0));
            assert_eq!(verdict.is_ok(), is_honest, "{}: {verdict:?}", contest.title());
        }
    }
    Ok(())
}

#[test]
fn the_log_objects_to_an_append_that_was_made_twice() -> Result<()> {
    let dir = TempDir::new()?;
    let site = site(&[&dir]);
    let log = contests::begin_all(&site)?.remove(0);
    log.take_turn(&site, 0)?;
    fs::write(site.path(0, "log"), fs::read(site.path(0, "log"))?.repeat(2))?;
    assert!(log.judge(&site, 0).is_err());
    Ok(())
}
