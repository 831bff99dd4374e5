//! Sizes on the command line.

use std::ops::RangeInclusive;

use bytesize::ByteSize;

/// As for `truncate` and `dd`: K, M, G, T, P and E are powers of 1024, as KiB is, and KB is 1000.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let unit = if text.ends_with(|it: char| "KMGTPE".contains(it.to_ascii_uppercase())) { "iB" } else { "" };
    match format!("{text}{unit}").parse() {
        Ok(ByteSize(u64::MAX)) => Err("it is too large".into()),
        Ok(ByteSize(bytes)) => Ok(bytes),
        Err(_) => Err("expected a number, which may end in K, M, G or T".into()),
    }
}

/// A parser of sizes that refuses any outside `range`.
pub fn size_in(range: RangeInclusive<u64>) -> impl Fn(&str) -> Result<u64, String> + Clone {
    move |text| match parse_size(text)? {
        bytes if bytes < *range.start() => Err(format!("it must be at least {}", ByteSize(*range.start()))),
        bytes if bytes > *range.end() => Err(format!("it must be at most {}", ByteSize(*range.end()))),
        bytes => Ok(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_letter_is_a_power_of_1024_and_nonsense_is_refused() {
        let sizes = ["7", "2k", "1.5M", "3GiB", "1T", "1P", "1E", "5KB"].map(|it| parse_size(it).unwrap());
        assert_eq!(sizes, [7, 2048, 3 << 19, 3 << 30, 1 << 40, 1 << 50, 1 << 60, 5000]);
        assert!(["", "-1", "G", "1X", "99999999999T"].iter().all(|it| parse_size(it).is_err()));
    }
}
