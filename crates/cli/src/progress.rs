//! Signs of life on stderr, for commands that take a while. They show only on a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A spinner with a message, which goes when it is dropped.
pub fn spinner(message: impl Into<String>) -> ProgressBar {
    shown(ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})", message.into())
}

/// A bar that counts up to `length`, with a message after the count. It goes when it is dropped.
pub fn counter(length: u64, message: impl Into<String>) -> ProgressBar {
    shown(ProgressBar::new(length), "{bar:30} {pos}/{len} {wide_msg}", message.into())
}

/// A bar that counts bytes, and goes when it is dropped.
pub fn bytes() -> ProgressBar {
    let template = "{msg:10} {wide_bar} {binary_bytes} of {binary_total_bytes}, {binary_bytes_per_sec}";
    shown(ProgressBar::new(1), template, String::new())
}

fn shown(bar: ProgressBar, template: &str, message: String) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("our templates are well formed");
    let bar = bar.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}
