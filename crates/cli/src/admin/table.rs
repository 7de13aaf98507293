//! Columns of text, and the way that amounts are written in them.

use indicatif::HumanBytes;
use protocol::status::{ServerState, ServerStatus};

/// Lines up rows under their headings. The first `labels` columns, and the last, are text; the rest are amounts.
pub fn table<const N: usize>(
    headings: [&str; N],
    labels: usize,
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<[String; N]> = std::iter::once(headings.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let cell = |(at, text): (usize, &String)| match widths[at] {
        width if at < labels || at == N - 1 => format!("{text:<width$}"),
        width => format!("{text:>width$}"),
    };
    let line = |row: &[String; N]| row.iter().enumerate().map(cell).collect::<Vec<_>>().join("  ");
    rows.iter().map(|row| line(row).trim_end().to_owned() + "\n").collect()
}

pub fn bytes(count: u64) -> String {
    HumanBytes(count).to_string()
}

pub fn rate(bytes_per_second: u64) -> String {
    if bytes_per_second == 0 { "-".to_owned() } else { format!("{}/s", HumanBytes(bytes_per_second)) }
}

pub fn latency(micros: u64) -> String {
    if micros == 0 { "-".to_owned() } else { format!("{:.1} ms", micros as f64 / 1000.0) }
}

/// What is remarkable about a server.
pub fn remarks(server: &ServerStatus) -> String {
    let state = server.state.to_string();
    let remarks = [
        (server.state != ServerState::Up, &*state),
        (server.hung, "HUNG"),
        (server.slow, "SLOW"),
        (server.full, "FULL"),
        (server.damaged_fragments > 0, "DAMAGED"),
    ];
    remarks.iter().filter(|(applies, _)| *applies).map(|&(_, remark)| remark).collect::<Vec<_>>().join(", ")
}
