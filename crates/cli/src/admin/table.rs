//! Columns of text, and the way that amounts are written in them.

use indicatif::HumanBytes;
use protocol::status::{ServerState, ServerStatus, UserStatus};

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

/// With two or three digits.
pub fn time(time: std::time::Duration) -> String {
    match time.as_secs_f64() {
        0.0 => "-".to_owned(),
        seconds @ ..0.001 => format!("{:.3} ms", seconds * 1000.0),
        seconds @ ..0.01 => format!("{:.1} ms", seconds * 1000.0),
        seconds @ ..1.0 => format!("{:.0} ms", seconds * 1000.0),
        seconds => format!("{seconds:.1} s"),
    }
}

/// What is remarkable about a server.
pub fn remarks(server: &ServerStatus) -> String {
    let state = server.state.to_string();
    let remarks = [
        (server.state != ServerState::Up, &*state),
        (server.removed, "removed"),
        (server.starting, "starting"),
        (server.maintenance_seconds.is_some(), "maintenance"),
        (server.awaited, "AWAITED"),
        (server.hung, "HUNG"),
        (server.slow, "SLOW"),
        (server.full, "FULL"),
        (server.damaged_fragments > 0, "DAMAGED"),
    ];
    remarks.iter().filter(|(applies, _)| *applies).map(|&(_, remark)| remark).collect::<Vec<_>>().join(", ")
}

/// The first `most` of the users under their headings, or nothing if there are none.
pub fn users(users: &[UserStatus], most: usize) -> String {
    let count = |count: u64| if count == 0 { "-".to_owned() } else { count.to_string() };
    let row = |user: &UserStatus| {
        let file = user.hit.and_then(|hit| hit.file).or(user.file);
        [
            user.uid.to_string(),
            rate(user.rates.write_bytes),
            count(user.rates.writes),
            rate(user.rates.read_bytes),
            count(user.rates.reads),
            count(user.metadata_requests),
            format!("{}%", user.busy_percent),
            count(user.refusals),
            file.map_or("-".to_owned(), |file| file.to_string()),
            user.hit.map(|hit| hit.limit.to_string()).unwrap_or_default(),
        ]
    };
    let headings = [
        "USER",
        "WRITE",
        "WRITES/S",
        "READ",
        "READS/S",
        "METADATA/S",
        "BUSY",
        "REFUSED/S",
        "FILE",
        "LAST LIMIT",
    ];
    let rows = users.iter().take(most).map(row);
    if users.is_empty() { String::new() } else { format!("\n{}", table(headings, 1, rows)) }
}
