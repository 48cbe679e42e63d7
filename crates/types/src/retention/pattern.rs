//! What a pattern of keys may look like.

/// Stands for one part of a key, between separators.
pub const STAR: u8 = b'*';

/// What every key that matches begins with.
pub fn prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|&byte| byte == STAR).next().unwrap_or_default()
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
