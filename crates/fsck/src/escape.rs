//! Shows a file's name, which may be any bytes, as one line of text that leads back to the file.

/// Writes a backslash as `\\`, and each byte of a control character or of invalid UTF-8 as `\xNN`.
/// `printf %b` turns that back into the name.
pub fn escape(name: &[u8]) -> String {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("\\x{byte:02x}")));
    let mut text = String::new();
    for chunk in name.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '\\' => text += "\\\\",
                _ if character.is_control() => text += &hex(character.to_string().as_bytes()),
                _ => text.push(character),
            }
        }
        text += &hex(chunk.invalid());
    }
    text
}

#[test]
fn only_what_cannot_be_shown_is_escaped() {
    let names = [&b"caf\xe9"[..], b"two\nlines", b"caf\\xe9", "/潮汐 1".as_bytes()];
    assert_eq!(names.map(escape), [r"caf\xe9", r"two\x0alines", r"caf\\xe9", "/潮汐 1"]);
}
