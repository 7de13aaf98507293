//! Reads the values of flags as people write them.

use std::path::Path;
use std::time::Duration;

/// A number of bytes: `47008`, `64KiB`, `1G` or `1GiB+13`. Every multiple is a power of 1024.
pub fn size<T: TryFrom<u64>>(text: &str) -> Result<T, String> {
    let term = |term: &str| parse_size::Config::new().with_binary().parse_size(term.trim()).ok();
    let sum = text.split('+').try_fold(0_u64, |sum, text| sum.checked_add(term(text)?));
    let sum = sum.ok_or("write a size such as 47008, 64KiB or 1GiB+13")?;
    T::try_from(sum).map_err(|_| "that is too large".to_owned())
}

/// A length of time: `500ms`, `30s`, `2m`, or a bare number of seconds. Case does not matter, so `5M` is five minutes.
pub fn duration(text: &str) -> Result<Duration, String> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
    let text = &text.trim().to_lowercase();
    let duration = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text));
    let duration = duration.ok().filter(|&duration| duration <= YEAR);
    duration.ok_or_else(|| "write a time such as 500ms, 30s or 2m, of a year at most".to_owned())
}

/// `K+M` or `K+M+S`, for data that is yet to be written.
pub fn new_code(text: &str) -> Result<layout::Code, String> {
    match text.parse() {
        Ok(layout::Code::COPIES) => Err("1+2 is no longer offered, because one lost server beside a restart stops it; use 2+2, \
             which survives as many losses in less space. Files that have 1+2 keep working, and `stripeline migrate` converts them"
            .to_owned()),
        parsed => parsed.map_err(|error: layout::Error| error.to_string()),
    }
}

/// `HOST:PORT`. The host is not looked up, for it may not exist yet.
pub fn address(text: &str) -> Result<String, String> {
    let is_host = |host: &str| !host.is_empty() && !host.contains([',', ' ', '\t', '/']);
    match text.trim().rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok_and(|port| port != 0) => {
            Ok(text.trim().to_owned())
        }
        _ => Err("write an address as HOST:PORT, such as mds1:7400".to_owned()),
    }
}

/// `yes` or `no`, or the `true` and `false` that a template may write for them.
pub fn yes_or_no(text: &str) -> Result<bool, String> {
    match text.trim().to_lowercase().as_str() {
        "yes" | "true" => Ok(true),
        "no" | "false" => Ok(false),
        _ => Err("write yes or no".to_owned()),
    }
}

/// Any text that is not blank, which is what a script gives for a variable that it has not set.
pub fn name(text: &str) -> Result<String, String> {
    if is_blank(text.as_ref()) { Err("the name is empty".to_owned()) } else { Ok(text.to_owned()) }
}

/// Whether a path is empty, or has nothing but spaces.
pub fn is_blank(path: &Path) -> bool {
    path.to_str().is_some_and(|text| text.trim().is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_read_as_people_write_them() {
        let sizes = ["47008", "64KiB", "64k", "1.5 MiB", "1GiB+13"].map(|text| size::<u64>(text).unwrap());
        assert_eq!(sizes, [47_008, 65_536, 65_536, 3 << 19, (1 << 30) + 13]);
        for text in ["", "big", "-1", "1+", "15EiB+15EiB"] {
            assert!(size::<u64>(text).is_err(), "{text}");
        }
        assert!(size::<u32>("4GiB").is_err());
    }

    #[test]
    fn a_bare_time_is_in_seconds() {
        assert_eq!(duration("90"), duration("1m 30s"));
        assert_eq!(duration("500ms"), Ok(Duration::from_millis(500)));
        assert!(duration("soon").is_err() && duration("18446744073709551615").is_err());
    }

    #[test]
    fn a_capital_m_is_minutes_and_not_months() {
        assert_eq!(["5M", " 300 ", "4M 60S"].map(duration), [(); 3].map(|()| Ok(Duration::from_secs(300))));
    }

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        assert!(address("mds1:7400").is_ok() && address("[::1]:7400").is_ok());
        for text in ["mds1", ":7400", "mds1:", "mds1:0", "mds1:70000", "a:1 b:2", "http://mds1:7400"] {
            assert!(address(text).is_err(), "{text}");
        }
    }
}
