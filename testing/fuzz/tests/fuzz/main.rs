//! Every target from fixed seeds, hostile cases that a tape cannot make, and the pinned formats.

mod aliases;
mod disk_format;
mod floods;
mod schema;
mod seeds;
mod wire_format;

/// The released formats. Users have these, so their golden files never change.
const RELEASED: [(&str, u32); 9] = [
    ("wire", 18),
    ("disk", 12),
    ("disks", 12),
    ("disk", 9),
    ("disks", 9),
    ("disk", 10),
    ("disks", 10),
    ("disk", 11),
    ("disks", 11),
];

/// What `golden/NAME-VERSION.EXTENSION` holds. With `BLESS=1` the file is written first, unless that version has been
/// released. So the first change of a format after a release must raise its version, and later ones share that number.
fn golden(name: &str, version: u32, extension: &str, fresh: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
    let path = format!("{}/golden/{name}-{version}.{extension}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("BLESS").is_some() && !RELEASED.contains(&(name, version)) {
        std::fs::write(&path, fresh()).expect("the source tree can be written");
    }
    std::fs::read(path).expect("this version has a golden file; run the test with BLESS=1 to make one")
}

/// Fails if the description of a format is not what it was when it was last blessed.
fn assert_pinned(name: &str, constant: &str, version: u32, now: &str) {
    let pinned = String::from_utf8(golden(name, version, "txt", || now.into())).expect("it is text");
    let missing_from = |text: &str, other: &str| -> Vec<String> {
        other.lines().filter(|line| !text.lines().any(|it| it == *line)).map(String::from).collect()
    };
    let (added, removed) = (missing_from(&pinned, now), missing_from(now, &pinned));
    assert!(
        added.is_empty() && removed.is_empty(),
        "the format changed, so raise {constant} if it has been released, and run this with BLESS=1. New: {added:#?}
Gone: {removed:#?}"
    );
}
