//! The journal, the manual, the README and the tests that are expected to fail must name the same open bugs.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn open_in_journal() -> BTreeSet<String> {
    let is_open = |path: &PathBuf| {
        let text = fs::read_to_string(path).unwrap();
        let status = text.lines().find_map(|line| line.strip_prefix("Status: "));
        let status = status.unwrap_or_else(|| panic!("{} has no status", path.display()));
        !status.starts_with("fixed") && !status.starts_with("no bug")
    };
    let id =
        |path: PathBuf| path.file_name().unwrap().to_str().unwrap().split('-').next().unwrap().to_owned();
    files(&Path::new(REPOSITORY).join("journal/bugs")).into_iter().filter(is_open).map(id).collect()
}

#[test]
fn the_manual_lists_each_open_bug() {
    let page = fs::read_to_string(Path::new(REPOSITORY).join("docs/KNOWN-ISSUES.md")).unwrap();
    let listed = page.split("](../journal/bugs/").skip(1).map(|link| link.split('-').next().unwrap());
    assert_eq!(BTreeSet::from_iter(listed.map(String::from)), open_in_journal());
}

/// A line for each entry in the manual's sections on lost data and wrong answers. An entry begins `**What happens** ([ID](...`.
fn readme_list() -> String {
    let page = fs::read_to_string(Path::new(REPOSITORY).join("docs/KNOWN-ISSUES.md")).unwrap();
    let mut list = String::new();
    for title in ["Data that can be lost", "Answers that can be wrong"] {
        let section = page.split("\n## ").find(|section| section.starts_with(title)).unwrap();
        for entry in section.split("\n\n").skip(1) {
            let parts = entry.strip_prefix("**").and_then(|entry| entry.split_once("** (["));
            let (summary, _) = parts.unwrap_or_else(|| panic!("this entry has no summary or id: {entry}"));
            list += &format!("- {summary}.\n");
        }
    }
    list
}

#[test]
fn the_readme_lists_each_open_bug_that_loses_data_or_answers_wrongly() {
    const MARKER: &str = "<!-- Generated from docs/KNOWN-ISSUES.md: BLESS=1 cargo test -p xtask -->\n";
    let path = Path::new(REPOSITORY).join("README.md");
    let readme = fs::read_to_string(&path).unwrap();
    let (before, rest) = readme.split_once(MARKER).unwrap();
    let fresh = format!("{before}{MARKER}{}\n{}", readme_list(), rest.split_once("\n\n").unwrap().1);
    if std::env::var_os("BLESS").is_some() {
        return fs::write(path, fresh).unwrap();
    }
    assert!(readme == fresh, "the README's known issues are out of date: run this test with BLESS=1");
}

#[test]
fn each_open_bug_has_a_test_that_must_fail_with_its_id() {
    let sources = ["crates", "tools", "testing"].map(|top| files(&Path::new(REPOSITORY).join(top))).concat();
    let mut tested = BTreeSet::new();
    for source in sources.iter().filter(|path| path.extension().is_some_and(|it| it == "rs")) {
        let text = fs::read_to_string(source).unwrap();
        for (at, start) in text.match_indices(concat!("fn ", "known_bug_")) {
            let id = text[at + start.len()..].split('_').next().unwrap().to_uppercase();
            let attributes = text[..at].rsplit("\n\n").next().unwrap();
            let has_reason = attributes.contains(&format!("expected = \"{id}: "));
            assert!(has_reason, "a test of {id} in {} must expect a panic that names it", source.display());
            tested.insert(id);
        }
    }
    assert_eq!(tested, open_in_journal());
}
