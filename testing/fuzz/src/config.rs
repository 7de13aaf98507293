//! The text of a config file: a sound one, with pieces of TOML put in anywhere.

use crate::Tape;
use crate::site::show;

const SOUND: &str = "meta = [\"mds1:7400\", \"[::1]:7400\"]\nkey = \"key\"\n";
#[rustfmt::skip]
const WORDS: [&str; 22] = [
    "meta", "key", " = ", "[", "]", "{a = ", "}", ",", "a.", "\n", "\r", "#", "\"", "'", "\"\"\"", "\\", "\\u",
    ":", "9", "1e", "1979-05-27T07:32:00Z", "é",
];

pub(crate) fn parse(tape: &mut Tape) {
    let mut bytes = Vec::from(tape.pick(&[SOUND, ""]));
    for _ in 0..tape.below(12) {
        let at = if tape.below(2) == 0 { bytes.len() } else { tape.below(bytes.len()) };
        bytes.splice(at..at, tape.word(&WORDS));
    }
    let text = String::from_utf8_lossy(&bytes);
    show(&text);
    if let Err(error) = cli::Config::parse("site.toml".as_ref(), &text) {
        assert!(error.to_string().starts_with("site.toml"), "{error}");
    }
}
