//! Every target from fixed seeds, hostile cases that a tape cannot make, and the pinned formats.

mod aliases;
mod disk_format;
mod floods;
mod seeds;
mod wire_format;

/// What a file in `golden/` holds. With `BLESS=1` it is first made afresh.
fn golden(name: &str, fresh: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(name);
    if std::env::var_os("BLESS").is_some() {
        std::fs::write(&path, fresh()).expect("the source tree can be written");
    }
    std::fs::read(path).expect("the golden file is there")
}
