//! Shows that the fault tests can fail: plants each bug of the `.toml` lists here in a
//! scratch copy of the workspace, and requires that its tests, which pass without it, then fail.
//!
//! `cargo run -p shardroot-planted` tries all of them. Name some to try only those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Bug {
    /// What goes wrong.
    about: String,
    /// Under `crates`.
    file: PathBuf,
    /// Text that the file has exactly once.
    find: String,
    replace: String,
    /// The package and the test binary that `caught_by` are in.
    #[serde(default = "store_suite")]
    suite: Suite,
    /// Tests. Each must catch it.
    caught_by: Vec<String>,
}

type Suite = [String; 2];

fn store_suite() -> Suite {
    ["shardroot-sim", "store"].map(String::from)
}

fn bugs() -> Result<BTreeMap<String, Bug>> {
    let lists = [
        include_str!("../bugs.toml"),
        include_str!("../replication.toml"),
        include_str!("../groups.toml"),
        include_str!("../group-rules.toml"),
    ];
    Ok(toml::from_str(&lists.join("\n"))?)
}

fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl Bug {
    fn path(&self, workspace: &Path) -> PathBuf {
        workspace.join("crates").join(&self.file)
    }

    /// The file as it is, and with the bug.
    fn sources(&self) -> Result<(String, String)> {
        let source = fs::read_to_string(self.path(&workspace()))
            .with_context(|| format!("{:?} is gone: update bugs.toml", self.file))?;
        let count = source.matches(&self.find).count();
        ensure!(count == 1, "{:?} has {:?} {count} times: update bugs.toml", self.file, self.find);
        let planted = source.replace(&self.find, &self.replace);
        Ok((source, planted))
    }
}

/// A copy of the workspace, with a build directory that lasts between runs.
struct Scratch(PathBuf);

impl Scratch {
    fn new() -> Result<Self> {
        let home = workspace().join("target/planted");
        fs::create_dir_all(&home)?;
        for part in ["crates", "testing", "docs"].map(|part| home.join(part)) {
            part.exists().then(|| fs::remove_dir_all(part)).transpose()?;
        }
        let parts = ["Cargo.toml", "Cargo.lock", "README.md", "crates", "testing", "docs"];
        let parts = parts.map(|part| workspace().join(part)).into_iter().filter(|it| it.exists());
        ensure!(Command::new("cp").arg("-r").args(parts).arg(&home).status()?.success());
        Ok(Self(home))
    }

    fn cargo_test(&self, [package, binary]: &Suite, arguments: &[&str]) -> Result<Output> {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args(["test", "--package", package, "--test", binary]).args(arguments);
        Ok(cargo.current_dir(&self.0).env("CARGO_TARGET_DIR", "build").output()?)
    }

    /// Runs one test. Gives its complaint, or `None` if it passes.
    fn complaint(&self, suite: &Suite, test: &str) -> Result<Option<String>> {
        let built = self.cargo_test(suite, &["--no-run"])?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        let ran = self.cargo_test(suite, &["--", "--exact", test, "--nocapture"])?;
        ensure!(String::from_utf8_lossy(&ran.stdout).contains("running 1 test"), "no test {test}");
        let errors = String::from_utf8_lossy(&ran.stderr);
        let first = errors.lines().skip_while(|line| !line.contains("panicked at")).nth(1);
        Ok((!ran.status.success())
            .then(|| first.unwrap_or("it crashed").chars().take(110).collect()))
    }

    /// Says whether every one of the bug's tests caught it.
    fn plant(&self, bug: &Bug) -> Result<bool> {
        let (source, planted) = bug.sources()?;
        fs::write(bug.path(&self.0), planted)?;
        let mut caught = true;
        for test in &bug.caught_by {
            let complaint = self.complaint(&bug.suite, test)?;
            caught &= complaint.is_some();
            match complaint {
                Some(complaint) => println!("  caught by {test}\n    {complaint}"),
                None => println!("  MISSED by {test}"),
            }
        }
        fs::write(bug.path(&self.0), source)?;
        Ok(caught)
    }
}

fn main() -> Result<()> {
    let (mut bugs, names) = (bugs()?, Vec::from_iter(std::env::args().skip(1)));
    if let Some(name) = names.iter().find(|&name| !bugs.contains_key(name)) {
        bail!("there is no bug {name}; choose from {:?}", bugs.keys());
    }
    bugs.retain(|name, _| names.is_empty() || names.contains(name));

    println!("Building a scratch copy, and running the tests with no bug planted");
    let scratch = Scratch::new()?;
    let tests = bugs.values().flat_map(|bug| bug.caught_by.iter().map(|test| (&bug.suite, test)));
    for (suite, test) in BTreeSet::from_iter(tests) {
        if let Some(complaint) = scratch.complaint(suite, test)? {
            bail!("{test} fails with no bug planted: {complaint}");
        }
    }
    let mut caught = 0;
    for (number, (name, bug)) in bugs.iter().enumerate() {
        println!("[{}/{}] {name}: {}", number + 1, bugs.len(), bug.about);
        caught += usize::from(scratch.plant(bug).with_context(|| format!("planting {name}"))?);
    }
    println!("{caught} of {} planted bugs were caught", bugs.len());
    ensure!(caught == bugs.len(), "some tests missed their bugs");
    Ok(())
}

#[test]
fn every_bug_still_fits_the_source() {
    for bug in bugs().unwrap().values() {
        bug.sources().unwrap();
    }
}
