//! Holds each large crate's modules to the order in which its `lib.rs` declares them.
//!
//! A module may use only those in the paragraphs before its own. The exception is a paragraph whose
//! comment calls it a knot: those still use one another, and are held only to use nothing above.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Where a module, or something that `lib.rs` exports from it, stands.
#[derive(Clone, Copy)]
struct Layer<'a> {
    module: &'a str,
    paragraph: usize,
    is_knot: bool,
}

impl Layer<'_> {
    fn may_use(self, other: Self) -> bool {
        self.module == other.module || other.paragraph < self.paragraph + usize::from(self.is_knot)
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// Each module of `lib`, and each name that it exports from one.
fn names(lib: &str) -> BTreeMap<&str, Layer<'_>> {
    let mut names = BTreeMap::new();
    for (paragraph, text) in lib.split("\n\n").enumerate() {
        let is_knot = words(text).any(|it| it == "knot");
        let lines = text.lines().map(|line| line.trim_start_matches("pub "));
        let modules = lines.filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';'));
        names.extend(modules.map(|module| (module, Layer { module, paragraph, is_knot })));
    }
    for export in lib.split("\npub use ").skip(1) {
        let mut path = words(export.split(';').next().unwrap());
        if let Some(&layer) = names.get(path.next().unwrap()) {
            // A function may have the name of a module.
            path.for_each(|name| _ = names.entry(name).or_insert(layer));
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

/// The files at or under `path`, but for tests, which may use the whole crate.
fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        _ if path.file_stem().is_some_and(|it| it == "tests") => Vec::new(),
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.exists().then_some(path)),
    }
}

/// Each use of something that is not below its user, in the crate `name`.
fn upward_uses(name: &str) -> Vec<String> {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let lib = fs::read_to_string(src.join("lib.rs")).unwrap();
    let (names, mut allowed, mut wrong) = (names(&lib), 0, Vec::new());
    for (_, &layer) in names.iter().filter(|(name, it)| **name == it.module) {
        let home = src.join(layer.module);
        for file in [home.with_extension("rs"), home].into_iter().flat_map(files) {
            let text = fs::read_to_string(&file).unwrap();
            let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
            let code = String::from_iter(text.lines().filter(|it| !it.trim().starts_with("//")));
            for used in roots(&code) {
                match names.get(used).map(|&it| layer.may_use(it)) {
                    Some(true) => allowed += 1,
                    Some(false) => wrong.push(format!("{} uses {used}", file.display())),
                    None => {}
                }
            }
        }
    }
    assert!(allowed > 0, "no module of {name} was read");
    wrong
}

#[test]
fn paths_and_paragraphs_are_read_rightly() {
    assert_eq!(roots("use crate::{A, b::{C, D}, E,}; f(crate::g::H, i)"), ["A", "b", "E", "g"]);
    let names = names("mod a;\nmod b;\n\n// A knot.\nmod c;\npub mod d;\n\nmod e;\npub use e::E;");
    let may_use = |(user, used): (&str, &str)| names[user].may_use(names[used]);
    assert_eq!([("c", "a"), ("c", "d"), ("e", "E")].map(may_use), [true; 3]);
    assert_eq!([("a", "b"), ("a", "c"), ("d", "E")].map(may_use), [false; 3]);
}

#[test]
fn modules_depend_one_way() {
    assert_eq!(["store", "backup", "client", "server"].map(upward_uses).concat(), [""; 0]);
}
