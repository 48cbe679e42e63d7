//! Patterns of keys: a prefix in which `*` stands for one part between separators.
//!
//! A separator is any byte but an ASCII letter or digit. A part holds neither of the separators
//! that stand beside its `*`, and may hold others, so `c/*/m/` matches `c/ann+bob/m/1` and not
//! `c/1/draft/m/1`. That leaves one way to match, which is found without going back.

pub use shardroot_types::retention::pattern::{STAR, check, prefix};

#[cfg(test)]
thread_local! {
    /// How many patterns this thread has tried.
    pub static TRIED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// The start of `key` that `pattern` stands for, if any. Tests count these calls.
pub fn matched<'a>(pattern: &[u8], key: &'a [u8]) -> Option<&'a [u8]> {
    #[cfg(test)]
    TRIED.set(TRIED.get() + 1);
    shardroot_types::retention::pattern::matched(pattern, key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_is_one_part() {
        for (pattern, key, expected) in [
            ("c/*/m/", "c/9/m/1", true),
            ("c/*/m/", "c/ann+bob/m/", true),
            ("c/*/m/", "c//m/1", true),
            ("c/*/m/", "c/9/members/ann", false),
            ("c/*/m/", "c/9/draft/m/1", false),
            ("c/*/m/", "c/9/m", false),
            ("c/*:m", "c/9/x:m", false),
            ("*:*:seen", "ann:a/b:seen", true),
            ("outbox/", "outbox/1", true),
            ("c/*", "c/9/m/1", true),
            ("*", "", true),
        ] {
            assert_eq!(check(pattern.as_bytes()), Ok(()));
            let found = matched(pattern.as_bytes(), key.as_bytes());
            assert_eq!(found.is_some(), expected, "{pattern} {key}");
        }
        for pattern in ["", "c*/m/", "c/*m/", "c/**/m/"] {
            assert!(check(pattern.as_bytes()).is_err(), "{pattern}");
        }
    }
}
