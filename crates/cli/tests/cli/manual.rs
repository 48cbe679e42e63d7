//! The manual, as a release has it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::support::program;

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path).canonicalize().unwrap()
}

/// What a Markdown file points to, and what can be pointed to in it.
#[derive(Default)]
struct Page {
    links: Vec<String>,
    anchors: Vec<String>,
}

impl Page {
    fn read(path: &Path) -> Self {
        let (mut page, mut heading) = (Self::default(), String::new());
        for event in Parser::new_ext(&fs::read_to_string(path).unwrap(), Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(text) | Event::Code(text) => heading.push_str(&text),
                Event::End(TagEnd::Heading(_)) => page.anchors.push(anchor(&heading)),
                _ => {}
            }
        }
        page
    }
}

/// A heading's anchor, as GitHub makes it.
fn anchor(heading: &str) -> String {
    let is_kept = |it: &char| it.is_alphanumeric() || "-_".contains(*it);
    heading.to_lowercase().replace(' ', "-").chars().filter(is_kept).collect()
}

#[test]
fn every_link_leads_to_something_that_a_release_has() {
    let listed = program(in_repository("deploy/manual-files").to_str().unwrap()).run().success();
    let shipped: BTreeSet<PathBuf> = listed.stdout.lines().map(in_repository).collect();
    assert!(shipped.contains(&in_repository("README.md")));

    let mut dead = Vec::new();
    for page in shipped.iter().filter(|path| path.extension().is_some_and(|it| it == "md")) {
        for link in Page::read(page).links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let is_there = target.canonicalize().is_ok_and(|target| {
                shipped.iter().any(|path| path.starts_with(&target))
                    && (anchor.is_empty() || Page::read(&target).anchors.contains(&anchor.into()))
            });
            if !is_there {
                dead.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(dead.is_empty(), "correct these, or add their files to deploy/manual-files: {dead:#?}");
}

#[test]
fn the_indexes_list_every_page_and_journal_entry() {
    let list = |folder: PathBuf| folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for index in ["docs/README.md", "journal/README.md"] {
        let index = in_repository(index);
        let (folders, mut paths): (Vec<_>, Vec<_>) =
            list(index.parent().unwrap().into()).partition(|path| path.is_dir());
        // The bugs have an index of their own, which a script writes.
        paths.extend(folders.into_iter().filter(|it| !it.ends_with("bugs")).flat_map(list));
        let links = Page::read(&index).links;
        for path in paths {
            let is_entry = path.extension().is_some_and(|it| it == "md" || it == "patch");
            let is_listed = links.iter().any(|link| index.with_file_name(link) == path);
            assert!(!is_entry || is_listed || path == index, "{index:?} does not list {path:?}");
        }
    }
}

#[test]
fn the_readmes_example_and_an_import_run_as_they_are_written() {
    let block = |page: PathBuf, words: &str| {
        let text = fs::read_to_string(page).unwrap();
        let mut blocks = text.split("```").filter_map(|it| it.strip_prefix("sh\n"));
        blocks.find(|it| it.contains(words)).map(str::to_owned)
    };
    let example = block(in_repository("README.md"), "cargo install").unwrap();
    let mut pages = in_repository("docs/operating").read_dir().unwrap();
    let import = pages.find_map(|it| block(it.unwrap().path(), "load --addr ANY --group acme <<"));
    let import = import.unwrap().replace("ANY", "$addr");
    let steps = example
        .split_once('\n')
        .unwrap()
        .1
        .replace("shardroot apply", &(import + "shardroot apply"));
    let (temp, bin) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_shardroot")));
    let script = format!(
        "PATH={}:$PATH\ntrap 'kill $! || true; wait' EXIT\n{steps}",
        bin.parent().unwrap().display()
    );
    let ran = program("bash").args(["-ec", &script]).env("TMPDIR", temp.path()).run().success();
    let [.., moved, page] = &ran.lines()[..] else { panic!("{ran:?}") };
    assert_eq!([&moved["from"], &moved["to"]], [1, 0]);
    let values = page["entries"].as_array().unwrap().iter().map(|entry| &entry["value"]);
    assert_eq!(Vec::from_iter(values), ["hi", "hello", "hi"]);
}
