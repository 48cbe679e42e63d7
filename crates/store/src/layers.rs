//! Holds the modules to the order in which `lib.rs` declares them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const LIB: &str = include_str!("lib.rs");

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// Each module, with the number of its paragraph.
fn modules() -> BTreeMap<&'static str, usize> {
    let name = |line: &'static str| {
        line.trim_start_matches("pub ").strip_prefix("mod ")?.strip_suffix(';')
    };
    let paragraphs = LIB.split("\n\n").zip(0..);
    paragraphs
        .flat_map(|(text, rank)| text.lines().filter_map(name).map(move |it| (it, rank)))
        .collect()
}

/// The same, and what `lib.rs` exports from each.
fn names() -> BTreeMap<&'static str, usize> {
    let mut names = modules();
    for export in LIB.split("\npub use ").skip(1) {
        let mut path = words(export.split(';').next().unwrap());
        if let Some(&rank) = names.get(path.next().unwrap()) {
            names.extend(path.map(|name| (name, rank)));
        }
    }
    names
}

/// The first word of each path from the crate's root in `code`.
fn roots(code: &str) -> Vec<&str> {
    let mut roots = Vec::new();
    for path in code.split("crate::").skip(1) {
        roots.extend(words(path).next());
        let mut depth = 0;
        for (at, sign) in path.char_indices() {
            depth += i32::from(sign == '{') - i32::from(sign == '}');
            match (depth, sign) {
                (0, _) => break,
                (1, ',') => roots.extend(words(path[at..].split('}').next().unwrap()).next()),
                _ => {}
            }
        }
    }
    roots
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.exists().then_some(path)),
    }
}

#[test]
fn modules_depend_one_way() {
    assert_eq!(roots("use crate::{A, b::{C, D}, E,}; f(crate::g::H, i)"), ["A", "b", "E", "g"]);
    let (names, src) = (names(), Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    assert!(names["Store"] > names["observer"]);
    let mut wrong = Vec::new();
    for (module, rank) in modules() {
        let home = src.join(module);
        for file in [home.with_extension("rs"), home].into_iter().flat_map(files) {
            let text = fs::read_to_string(&file).unwrap();
            // A file's tests may open a whole store.
            let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
            let code = String::from_iter(text.lines().filter(|it| !it.trim().starts_with("//")));
            let is_later = |name: &&str| *name != module && names.get(name) >= Some(&rank);
            let is_own = |name: &&str| {
                let exports = LIB.split(&format!("pub use {module}::")).nth(1).unwrap_or_default();
                words(exports.split(';').next().unwrap()).any(|it| it == *name)
            };
            let later = roots(&code).into_iter().filter(|name| is_later(name) && !is_own(name));
            wrong.extend(later.map(|name| format!("{} uses {name}", file.display())));
        }
    }
    assert_eq!(wrong, [""; 0]);
}
