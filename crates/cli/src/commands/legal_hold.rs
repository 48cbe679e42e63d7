//! `shardroot legal-hold`, and `shardroot dump --preserved`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shardroot_client::GroupReader;
use shardroot_client::pb::{LegalHold, PreservedValue};
use shardroot_store::{Bytes, Group, Seq};

use crate::args::Remote;
use crate::json::Field;
use crate::output::Output;
use crate::{progress, runtime};

/// How often it looks whether a hold is secured.
const UNSECURED: &str =
    "the hold is in force, but a copy or the backups still lack it: see `cluster status`";
/// A pipe sees no spinner, so a wait of this length is logged.
const LONG_WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep each value of a group that is replaced, deleted or expires from now on
    Set {
        #[command(flatten)]
        hold: Hold,
        /// End once it is in force, though a restore could undo it until every copy and the next
        /// scheduled backup have it
        // It saves up to one period of the backups. Off, because the hold could then be lost with its
        // partition. Turn it on to set many, and check them with `list`: journal/groups/legal-holds.md.
        #[arg(long, help_heading = None)]
        no_wait: bool,
        /// Hold a group that has no key yet. A mistyped name then keeps nothing
        #[arg(long, help_heading = None)]
        even_if_empty: bool,
    },
    /// Print the holds of one group, or of all
    #[command(mut_arg("addr", |addr| addr.required(true)))]
    List {
        /// Only this group's
        #[arg(long, value_name = "G")]
        group: Option<OsString>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Remove a hold. With a group's last one, its preserved values are deleted
    Remove(Hold),
}

#[derive(clap::Args)]
#[command(mut_arg("addr", |addr| addr.required(true)))]
pub struct Hold {
    /// The group's name
    #[arg(long, value_name = "G", conflicts_with = "partition")]
    group: OsString,
    /// The hold's, such as that of a case. A group may have several
    #[arg(long)]
    name: String,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    group: Field<'a>,
    name: &'a str,
    seq: Seq,
    #[serde(flatten)]
    state: Option<State>,
}

/// What only `list` says.
#[derive(Serialize)]
struct State {
    secured: bool,
    preserved_bytes: u64,
}

#[derive(Serialize)]
struct PreservedLine<'a> {
    #[serde(flatten)]
    lane: Field<'a>,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
    version: Seq,
    ended: Seq,
}

pub fn run(command: Command, out: Output) -> Result<()> {
    runtime::block_on(async {
        match command {
            Command::Set { hold, no_wait, even_if_empty } => {
                print(&hold.set(no_wait, even_if_empty).await?, None, out)
            }
            Command::Remove(hold) => print(&hold.remove().await?, None, out),
            Command::List { group, remote } => {
                let client = remote.connect().await?;
                let holds = match group {
                    Some(name) => client.group(Group::new(name.into_vec())).legal_holds().await?,
                    None => client.legal_holds().await?,
                };
                holds.iter().try_for_each(|it| {
                    let state =
                        State { secured: it.is_secured, preserved_bytes: it.preserved_bytes };
                    print(it, Some(state), out)
                })
            }
        }
    })
}

impl Hold {
    async fn set(&self, no_wait: bool, even_if_empty: bool) -> Result<LegalHold> {
        let group = self.reader().await?;
        match even_if_empty {
            true => group.set_legal_hold_even_if_empty(&self.name).await?,
            false => group.set_legal_hold(&self.name).await?,
        }
        let _spinner = progress::spinner("in force; waiting until every copy and a backup have it");
        let (began, mut has_said) = (Instant::now(), false);
        loop {
            let found = self.find(&group).await?;
            let hold =
                found.context("the hold was removed, or a restore has undone it: set it again")?;
            if no_wait || hold.is_secured {
                return Ok(hold);
            }
            // A backup may be long in coming, so only a timeout that was given counts.
            ensure!(self.remote.timeout.is_none_or(|it| began.elapsed() < it.0), UNSECURED);
            if began.elapsed() >= LONG_WAIT && !std::mem::replace(&mut has_said, true) {
                tracing::warn!("still waiting: {UNSECURED}");
            }
            tokio::time::sleep(POLL).await;
        }
    }

    async fn remove(&self) -> Result<LegalHold> {
        let found = self.reader().await?.remove_legal_hold(&self.name).await?;
        // A mistyped name must not look as if the group were free.
        let name = &self.name;
        found.with_context(|| format!("the group has no hold {name:?}: see `legal-hold list`"))
    }

    async fn reader(&self) -> Result<GroupReader> {
        Ok(self.remote.connect().await?.group(Group::new(self.group.clone().into_vec())))
    }

    async fn find(&self, group: &GroupReader) -> Result<Option<LegalHold>> {
        Ok(group.legal_holds().await?.into_iter().find(|it| it.name == self.name))
    }
}

fn print(hold: &LegalHold, state: Option<State>, out: Output) -> Result<()> {
    let LegalHold { group, name, seq, .. } = hold;
    let more = state.as_ref().map_or(String::new(), |it| {
        let secured = if it.secured { "" } else { ", not yet secured" };
        format!(", {} preserved{secured}", bytesize::ByteSize(it.preserved_bytes))
    });
    let line = Line { group: Field::Group(group), name, seq: *seq, state };
    out.line_as(&line, || {
        format!("group {}: hold {name:?} of seq {seq}{more}", group.escape_ascii())
    })
}

/// Prints the holds that a restored pool has. Until a range is served, which of its copies counts is
/// undecided. The restore stands whether or not this succeeds.
pub fn print_restored(remote: &Remote, out: Output) -> Result<()> {
    let list = async {
        let client = remote.connect().await?;
        for partition in client.map().await?.created() {
            if !client.partition(partition).ranges(false).await?.plain {
                return anyhow::Ok(client.served_legal_holds().await?);
            }
        }
        Ok(<_>::default())
    };
    let (holds, trouble) = match runtime::block_on(list) {
        Ok((holds, rest)) if rest.is_empty() => (holds, None),
        Ok((holds, rest)) => (holds, Some(format!("no partition serves {rest} yet"))),
        Err(error) => (Vec::new(), Some(error.to_string())),
    };
    if let Some(why) = trouble {
        tracing::warn!("check the legal holds with `shardroot legal-hold list`: {why}");
    }
    holds.iter().try_for_each(|it| print(it, None, out))
}

/// Prints the preserved values of `group`, in the lanes that it lists and under any of `prefixes`.
pub fn dump(remote: &Remote, group: Group, prefixes: &[Bytes], out: Output) -> Result<()> {
    let reader = runtime::block_on(remote.connect())?.group(Group::new(group.name));
    let (mut lines, mut cursor) = (out.lines(), Some(Bytes::new()));
    let holds = runtime::block_on(reader.legal_holds())?;
    while let Some(from) = cursor {
        let page = runtime::block_on(reader.preserved(from))?;
        for PreservedValue { lane, key, value, version, ended } in &page.values {
            if (group.lanes.is_empty() || group.lanes.contains(lane))
                && (prefixes.is_empty() || prefixes.iter().any(|it| key.starts_with(it)))
            {
                let (lane, key, value) = (Field::Lane(lane), Field::Key(key), Field::Value(value));
                lines.push(&PreservedLine {
                    lane,
                    key,
                    value,
                    version: *version,
                    ended: *ended,
                })?;
            }
        }
        cursor = page.cursor;
    }
    lines.flush()?;
    // Values go only with the last hold, so one that has stood throughout shows that none was missed.
    let now = runtime::block_on(reader.legal_holds())?;
    let has_stood =
        |it: &LegalHold| now.iter().any(|own| (&own.name, own.seq) == (&it.name, it.seq));
    ensure!(holds.iter().any(has_stood), "the group's holds were removed meanwhile");
    Ok(())
}
