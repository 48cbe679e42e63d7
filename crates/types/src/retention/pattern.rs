//! What a pattern of keys may look like.

/// Stands for one part of a key, between separators.
pub const STAR: u8 = b'*';

/// What every key that matches begins with.
pub fn prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|&byte| byte == STAR).next().unwrap_or_default()
}

/// The start of `key` that `pattern` stands for, if any. Every key with that start matches too.
#[inline]
pub fn matched<'a>(pattern: &[u8], key: &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = key;
    for (at, &byte) in pattern.iter().enumerate() {
        if byte == STAR {
            let (before, after) = (pattern[..at].last(), pattern.get(at + 1));
            let is_inside = |it: &&u8| Some(*it) != before && Some(*it) != after;
            rest = &rest[rest.iter().take_while(is_inside).count()..];
        } else if rest.split_off_first() != Some(&byte) {
            return None;
        }
    }
    Some(&key[..key.len() - rest.len()])
}

/// Refuses a pattern whose reach its author may have mistaken.
pub fn check(pattern: &[u8]) -> Result<(), String> {
    if pattern.is_empty() {
        return Err("the pattern is empty; write `*` if every key is meant".into());
    }
    let is_separator = |byte: u8| !byte.is_ascii_alphanumeric() && byte != STAR;
    let touches = |pair: &[u8]| pair.contains(&STAR) && !pair.iter().copied().any(is_separator);
    if pattern.windows(2).any(touches) {
        return Err(format!(
            "in pattern \"{}\", `*` must be a whole part between separators, as in c/*/m/",
            pattern.escape_ascii()
        ));
    }
    Ok(())
}
