//! One file per command. Each has an `Args`, and a `run` that takes them.

mod apply;
mod backup;
mod bench;
mod certs;
pub mod cluster;
mod compact;
mod completions;
mod demo;
mod dump;
mod erase;
mod gateway;
mod get;
mod legal_hold;
mod load;
mod observe;
mod prove;
mod put;
mod ranges;
pub mod restore;
mod retention;
mod salvage;
pub mod serve;
mod status;
mod top;
mod verify;
pub mod watch;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    // Running nodes.
    /// Watch a local cluster save chat traffic through a crash
    Demo(demo::Args),
    /// Run one node
    Serve(serve::Args),
    /// Serve a cluster's commits, reads and feeds as JSON over HTTP
    Gateway(gateway::Args),
    /// Start and operate clusters
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make a test authority, and a TLS certificate for each role
    Certs(certs::Args),

    // Writing and reading.
    /// Read requests from standard input as JSON Lines, and print one result for each
    Apply(apply::Args),
    /// Set one key
    Put(put::PutArgs),
    /// Remove one key
    Delete(put::DeleteArgs),
    /// Read one key
    Get(get::GetArgs),
    /// Read a range of one shard's keys
    Scan(get::ScanArgs),
    /// Print keys and values at one root: all, or those of some shards and prefixes
    Dump(dump::Args),
    /// Save what `dump` printed, from standard input, with its ages
    Load(load::Args),
    /// Show which partition serves a group
    Locate(ranges::LocateArgs),
    /// List the ranges of groups that each partition holds
    Ranges(ranges::RangesArgs),
    /// Show the root, and how each node is doing
    Status(status::Args),
    /// Name the callers, groups and shards that take the most commits, reads and bytes now
    Top(top::Args),
    /// Have the store delete keys of a kind once they are old
    #[command(subcommand)]
    Retention(retention::Command),
    /// Keep all that a group's users delete or edit, for as long as a legal case needs it
    #[command(subcommand)]
    LegalHold(legal_hold::Command),
    /// Delete all of a group's keys in one commit, and compact its shards
    Erase(erase::Args),
    /// Remove deleted values from disk now, and name whatever still holds them
    Compact(compact::Args),

    // Observing.
    /// Show the last root that a directory's node returned, and whether that is current
    Observe(observe::Args),
    /// Print each commit after a seq, in order, and keep following
    Watch(watch::Args),

    // Keeping data safe.
    /// Back up a store to a folder or S3, or list, check and prune its backups
    Backup(backup::Args),
    /// Rebuild a store from its backups
    Restore(restore::Args),
    /// Check every saved byte of a directory, and name what is damaged
    Verify(verify::Args),
    /// Let a lone store go on without the commits that its damaged commit log has lost
    Salvage(salvage::Args),
    /// Prove that a shard's root is part of the global root, or check such a proof
    Prove(prove::Args),

    // Measuring, and the shell.
    /// Measure a store under open-loop load, and check its answers
    Bench(bench::Args),
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> Result<()> {
        match self {
            // Running nodes.
            Self::Demo(args) => demo::run(args, out),
            Self::Serve(args) => serve::run(args, out),
            Self::Gateway(args) => gateway::run(args, out),
            Self::Cluster(command) => cluster::run(command, out),
            Self::Certs(args) => certs::run(args, out),

            // Writing and reading.
            Self::Apply(args) => apply::run(args, out),
            Self::Put(args) => put::put(args, out),
            Self::Delete(args) => put::delete(args, out),
            Self::Get(args) => get::get(args, out),
            Self::Scan(args) => get::scan(args, out),
            Self::Dump(args) => dump::run(args, out),
            Self::Load(args) => load::run(args, out),
            Self::Locate(args) => ranges::locate(args, out),
            Self::Ranges(args) => ranges::ranges(args, out),
            Self::Retention(command) => retention::run(command, out),
            Self::LegalHold(command) => legal_hold::run(command, out),
            Self::Erase(args) => erase::run(args, out),
            Self::Compact(args) => compact::run(args, out),
            Self::Status(args) => status::run(args, out),
            Self::Top(args) => top::run(args, out),

            // Observing.
            Self::Observe(args) => observe::run(args, out),
            Self::Watch(args) => watch::run(args, out),

            // Keeping data safe.
            Self::Backup(args) => backup::run(args, out),
            Self::Restore(args) => restore::run(args, out),
            Self::Verify(args) => verify::run(args, out),
            Self::Salvage(args) => salvage::run(args, out),
            Self::Prove(args) => prove::run(args, out),

            // Measuring, and the shell.
            Self::Bench(args) => bench::run(args, out),
            Self::Completions(args) => completions::run(args, out),
        }
    }
}
