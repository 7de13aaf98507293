//! Every relative link in the repository's documents leads to a file, and every anchor to a heading in it.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::fs;
use std::path::{Path, PathBuf};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// The folders that have documents. Others may hold build output.
const FOLDERS: [&str; 9] = [
    ".",
    "bench",
    "crates/fuse",
    "docs",
    "journal",
    "journal/bugs",
    "testing/audit",
    "testing/model",
    "testing/sim",
];

fn pages_in(folder: &str) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(Path::new(REPOSITORY).join(folder)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "md"))
}

/// A page's text without its fenced code.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

/// The anchor that GitHub gives a heading.
fn anchor_of(heading: &str) -> String {
    let title = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    title.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)).collect()
}

fn resolves(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    let is_its_heading = |line: &str| line.starts_with('#') && anchor_of(line) == anchor;
    target.exists() && (anchor.is_empty() || prose(&target).lines().any(is_its_heading))
}

#[test]
fn every_relative_link_and_anchor_resolves() {
    let (mut checked, mut broken) = (0, Vec::new());
    for page in FOLDERS.into_iter().flat_map(pages_in) {
        let text = prose(&page);
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            checked += 1;
            if !resolves(&page, link) {
                broken.push(format!("{}: {link}", page.strip_prefix(REPOSITORY).unwrap().display()));
            }
        }
    }
    assert!(checked > 0 && broken.is_empty(), "of {checked} links, these lead nowhere: {broken:#?}");
}

#[test]
fn every_alert_leads_to_a_section_of_the_manual() {
    let repository = Path::new(REPOSITORY);
    let rules = fs::read_to_string(repository.join("packaging/alerts.yml")).unwrap();
    let links = Vec::from_iter(rules.lines().filter_map(|line| line.trim().strip_prefix("runbook: ")));
    assert_eq!(links.len(), rules.matches("- alert: ").count());
    for link in links {
        assert!(resolves(&repository.join("docs/RUNBOOK.md"), link), "{link} leads nowhere");
    }
}
