//! A length of time, spelled the same way in flags, config files and messages.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// A duration, written as `0`, `500us`, `1ms`, `30s` or `2h`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span(pub Duration);

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        sum_of_parts(text)
            .map(Self)
            .ok_or_else(|| format!("`{text}` is not a duration: write one like 0, 1ms, 30s or 2h"))
    }
}

/// `humantime` panics if parts add up to exactly 2^64 seconds, so it is given one at a time.
fn sum_of_parts(mut text: &str) -> Option<Duration> {
    let mut sum = Duration::ZERO;
    if text == "0" {
        return Some(sum);
    }
    loop {
        let unit = text.find(char::is_alphabetic)?;
        let end = text[unit..].find(|it: char| !it.is_alphabetic());
        let part;
        (part, text) = text.split_at(end.map_or(text.len(), |end| unit + end));
        sum = sum.checked_add(humantime::parse_duration(part).ok()?)?;
        if text.trim_start().is_empty() {
            return Some(sum);
        }
    }
}

impl fmt::Display for Span {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_the_sum_of_its_parts_unless_that_is_too_long() {
        let usual = ["0", "1ms", " 1h 30m ", "1h30m", "1.5 h", "2µs5ns", "18446744073709551615s"];
        for text in
            usual.into_iter().chain(["", " ", "5", "s", "1s0", "1s 2", "1s-", "1é", "1s.5s"])
        {
            assert_eq!(sum_of_parts(text), humantime::parse_duration(text).ok(), "{text:?}");
        }
        for last in ["1000000000ns", "1000ms", "0.5s 0.5s", "1s"] {
            assert!(format!("18446744073709551615s {last}").parse::<Span>().is_err());
        }
    }
}
