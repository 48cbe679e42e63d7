//! `shardroot retention`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use shardroot_store::{Bytes, Commit, Group, Op, Retention};

use crate::args::Span;
use crate::json::{Failure, Field, ResultLine};
use crate::output::Output;
use crate::runtime;
use crate::task::Task;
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
    /// Print the rules. For a group, those of the whole pool follow its own
    List(Holder),
    /// Remove the rule for a pattern. What has expired stays deleted
    Remove(Rule),
}

#[derive(clap::Args)]
pub struct Rule {
    /// What the keys begin with, in any shard. `*` is one part between separators, as in 'c/*/m/'
    #[arg(long, value_name = "PATTERN")]
    keys: OsString,
    #[command(flatten)]
    holder: Holder,
}

/// Whose rules are meant.
#[derive(clap::Args)]
pub struct Holder {
    /// This group's own rules, which hold in all of its lanes
    #[arg(long, value_name = "G", conflicts_with_all = ["dir", "partition"])]
    group: Option<OsString>,
    /// The rules that hold for every group
    #[arg(long, conflicts_with_all = ["dir", "partition", "group"])]
    groups: bool,
    #[command(flatten)]
    writer: WriterArgs,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    keys: Field<'a>,
    after: Option<String>,
    /// Beside a group's own rules: it is the pool's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    groups: bool,
}

pub fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Set { rule, after } => {
            rule.holder.with(|it| rule.save(it, Some(after.0), Some(out)))
        }
        Command::Remove(rule) => rule.holder.with(|writer| {
            let exists = rule.holder.rules(writer)?.iter().any(|it| it.pattern == rule.pattern());
            // An earlier command for this rule may be on its way, or have reached only some partitions.
            rule.save(writer, None, exists.then_some(out))?;
            // A mistyped pattern must not look as if it had stopped the deleting.
            ensure!(
                exists,
                "no rule has the pattern {:?}: `shardroot retention list` prints them",
                rule.keys
            );
            Ok(())
        }),
        Command::List(holder) => {
            let [own, shared] = holder.with(|it| holder.all_rules(it))?;
            let mut rules =
                own.iter().map(|it| (it, false)).chain(shared.iter().map(|it| (it, true)));
            let out = out.in_partition(holder.partition());
            rules.try_for_each(|(it, groups)| print(&it.pattern, Some(it.after), groups, out))
        }
    }
}

fn print(pattern: &Bytes, after: Option<Duration>, groups: bool, out: Output) -> Result<()> {
    let line =
        Line { keys: Field::Keys(pattern), after: after.map(|it| Span(it).to_string()), groups };
    let fate = line.after.as_ref().map_or("is kept".into(), |after| format!("after {after}"));
    let whose = if groups { ", in all groups" } else { "" };
    out.line_as(&line, || format!("{} {fate}{whose}", pattern.escape_ascii()))
}

impl Holder {
    fn group(&self) -> Option<Group> {
        self.group.clone().map(|name| Group::new(name.into_vec()))
    }

    fn is_in_pool(&self) -> bool {
        self.groups || self.group.is_some()
    }

    fn partition(&self) -> Option<u32> {
        self.writer.target.partition().filter(|_| !self.is_in_pool())
    }

    fn with<T>(&self, work: impl FnOnce(&Writer) -> Result<T>) -> Result<T> {
        self.writer.with_groups(|_| self.is_in_pool(), work)
    }

    /// Its own, and for a group those of the pool.
    fn all_rules(&self, writer: &Writer) -> Result<[Vec<Retention>; 2]> {
        let (Writer::Client { client, .. }, Some(group)) = (writer, self.group()) else {
            return Ok([self.rules(writer)?, Vec::new()]);
        };
        Ok(runtime::block_on(client.group(group).all_retention())?)
    }

    fn rules(&self, writer: &Writer) -> Result<Vec<Retention>> {
        Ok(match (writer, self.group()) {
            (Writer::Store(store, _), _) if store.info().is_pooled() => {
                anyhow::bail!(crate::writer::POOLED)
            }
            (Writer::Store(store, _), _) => store.retention()?,
            (Writer::Client { client, .. }, Some(group)) => {
                runtime::block_on(client.group(group).retention())?
            }
            (Writer::Client { client, .. }, _) if self.groups => {
                runtime::block_on(client.pool_retention())?
            }
            (Writer::Client { client, .. }, _) => runtime::block_on(client.retention())?,
        })
    }
}

impl Rule {
    fn pattern(&self) -> Bytes {
        self.keys.clone().into_vec().into()
    }

    fn save(&self, writer: &Writer, after: Option<Duration>, out: Option<Output>) -> Result<()> {
        let (pattern, group) = (self.pattern(), self.holder.group().map(Box::new));
        if let (Writer::Client { client, .. }, true) = (writer, self.holder.groups) {
            runtime::block_on(client.set_pool_retention(pattern.clone(), after))?;
            return out.map_or(Ok(()), |out| print(&pattern, after, false, out));
        }
        Task::Rule(group.as_deref(), &pattern).begin_in(writer);
        let commit = Commit { group, ..Commit::new().op(Op::SetRetention { pattern, after }) };
        let (outcome, found) = runtime::block_on(writer.commit_located(commit));
        let saved = ResultLine::Saved(outcome.map_err(Failure::from)?, <_>::default());
        out.map_or(Ok(()), |it| it.in_partition(found.or(self.holder.partition())).line(&saved))
    }
}
