//! Sizes and durations, spelled the same way in flags and in config files.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// Bytes, written as `0`, `4096`, `64KiB`, `256MiB` or `2GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(pub u64);

/// A duration, written as `0`, `500us`, `1ms`, `30s` or `2h`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span(pub Duration);

impl Size {
    /// Parses a size that is usually megabytes or more, where `8` has surely lost its unit.
    pub fn large(text: &str) -> Result<Self, String> {
        match text.trim().parse() {
            Ok(bytes @ 1..bytesize::MIB) => {
                Err(format!("that is only {bytes} bytes: give a size with its unit, like 256MiB"))
            }
            _ => text.parse(),
        }
    }

    /// Parses a large size where people expect to give a time, so `30m` is not 30 megabytes.
    pub fn not_a_time(text: &str) -> Result<Self, String> {
        match text.parse() {
            // A duration takes `M` for months, which nobody means here.
            Ok(Span(time)) if !time.is_zero() && !text.ends_with('M') => {
                Err("this is a size on disk, not a time: write one like 256MiB or 20GiB".into())
            }
            _ => Self::large(text),
        }
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text.parse::<bytesize::ByteSize>();
        size.map(|size| Self(size.as_u64()))
            .map_err(|_| format!("`{text}` is not a size: write one like 0, 64KiB or 256MiB"))
    }
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        humantime::parse_duration(text)
            .map(Self)
            .map_err(|_| format!("`{text}` is not a duration: write one like 0, 1ms, 30s or 2h"))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}B", self.0)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}
