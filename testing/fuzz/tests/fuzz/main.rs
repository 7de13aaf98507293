//! Every target from fixed seeds, hostile cases that a tape cannot make, and the pinned formats.

mod aliases;
mod disk_format;
mod floods;
mod schema;
mod seeds;
mod wire_format;

/// What `golden/NAME-VERSION.EXTENSION` holds. With `BLESS=1`, a version that has no file yet gets one, and the file
/// of the version before is removed. So a format cannot be blessed anew without raising its version.
fn golden(name: &str, version: u32, extension: &str, fresh: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
    let path = |version| format!("{}/golden/{name}-{version}.{extension}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("BLESS").is_some() && !std::fs::exists(path(version)).expect("it can be looked for") {
        std::fs::write(path(version), fresh()).expect("the source tree can be written");
        _ = std::fs::remove_file(path(version - 1));
    }
    std::fs::read(path(version))
        .expect("this version has a golden file; run the test with BLESS=1 to make one")
}

/// Fails if the description of a format is not what it was when its version was first blessed.
fn assert_pinned(name: &str, constant: &str, version: u32, now: &str) {
    let pinned = String::from_utf8(golden(name, version, "txt", || now.into())).expect("it is text");
    let missing_from = |text: &str, other: &str| -> Vec<String> {
        other.lines().filter(|line| !text.lines().any(|it| it == *line)).map(String::from).collect()
    };
    let (added, removed) = (missing_from(&pinned, now), missing_from(now, &pinned));
    assert!(
        added.is_empty() && removed.is_empty(),
        "the format changed, so raise {constant} and run this with BLESS=1. New: {added:#?}
Gone: {removed:#?}"
    );
}
