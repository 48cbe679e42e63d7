//! `shardroot retention`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Result, ensure};
use serde::Serialize;
use shardroot_store::{Bytes, Commit, Retention};

use crate::args::Span;
use crate::json::{Failure, Field, ResultLine};
use crate::output::Output;
use crate::runtime;
use crate::writer::{Writer, WriterArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make or replace the rule for a pattern. Keys that are already that old go too
    Set {
        #[command(flatten)]
        rule: Rule,
        /// How long after its last write a key goes, such as 30d or 12h
        #[arg(long, value_name = "DURATION", help_heading = None)]
        after: Span,
    },
    /// Print the rules
    List(WriterArgs),
    /// Remove the rule for a pattern. What has expired stays deleted
    Remove(Rule),
}

#[derive(clap::Args)]
pub struct Rule {
    /// What the keys begin with, in any shard. `*` is one part between separators, as in 'c/*/m/'
    #[arg(long, value_name = "PATTERN")]
    keys: OsString,
    #[command(flatten)]
    writer: WriterArgs,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    keys: Field<'a>,
    after: String,
}

pub fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Set { rule, after } => rule.writer.with(|writer| {
            rule.save(writer, Commit::new().set_retention(rule.pattern(), after.0), out)
        }),
        Command::Remove(rule) => rule.writer.with(|writer| {
            // A mistyped pattern must not look as if it had stopped the deleting.
            ensure!(
                rules(writer)?.iter().any(|it| it.pattern == rule.pattern()),
                "no rule has the pattern {:?}: `shardroot retention list` prints them",
                rule.keys
            );
            rule.save(writer, Commit::new().remove_retention(rule.pattern()), out)
        }),
        Command::List(writer) => {
            let out = out.in_partition(writer.target.partition());
            writer.with(rules)?.iter().try_for_each(|Retention { pattern, after }| {
                let line = Line { keys: Field::Keys(pattern), after: Span(*after).to_string() };
                out.line_as(&line, || format!("{} after {}", pattern.escape_ascii(), line.after))
            })
        }
    }
}

fn rules(writer: &Writer) -> Result<Vec<Retention>> {
    Ok(match writer {
        Writer::Store(store, _) => store.retention()?,
        Writer::Client { client, .. } => runtime::block_on(client.retention())?,
    })
}

impl Rule {
    fn pattern(&self) -> Bytes {
        self.keys.clone().into_vec().into()
    }

    fn save(&self, writer: &Writer, commit: Commit, out: Output) -> Result<()> {
        let receipt = runtime::block_on(writer.commit(commit)).map_err(Failure::from)?;
        out.in_partition(self.writer.target.partition()).line(&ResultLine::Saved(receipt))
    }
}
