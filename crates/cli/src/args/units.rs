//! Sizes and durations, spelled the same way in flags and in config files.

use std::fmt;
use std::str::FromStr;

use super::Span;

/// Bytes, written as `0`, `4096`, `64KiB`, `256MiB` or `2GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(pub u64);

/// Limits on history, written as `30m`, `20GiB` or `6h,20GiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    /// How long a commit is kept.
    pub age: Option<Span>,
    /// How much disk all may take.
    pub size: Option<Size>,
}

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
}

impl FromStr for History {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut history = Self { age: None, size: None };
        for part in text.split(',') {
            let is_repeated = match part.parse() {
                // A duration takes `M` for months, which nobody means here.
                Ok(Span(age)) if !age.is_zero() && !part.ends_with('M') => {
                    history.age.replace(Span(age)).is_some()
                }
                _ => {
                    let size =
                        Size::large(part).map_err(|why| format!("{why}, or a time like 30m"));
                    history.size.replace(size?).is_some()
                }
            };
            if is_repeated {
                return Err("give at most one duration and one size, like 6h,20GiB".into());
            }
        }
        Ok(history)
    }
}

impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [self.age.map(|age| age.to_string()), self.size.map(|size| size.to_string())];
        formatter.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(","))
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

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}B", self.0)
    }
}
