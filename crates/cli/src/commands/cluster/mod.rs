//! `shardroot cluster`

mod add_catalogue;
mod add_partition;
mod add_replicas;
mod auto;
mod confirm;
mod drain;
mod force_recover;
mod grow;
mod init;
mod move_range;
mod reconcile;
mod region;
mod replace;
mod restore;
mod retire;
mod spare;
mod status;
mod up;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine until it is stopped
    Up(up::Args),
    /// Create a cluster on running machines, from a topology file
    Init(init::Args),
    /// Make a pool of so many partitions from a list of nodes, and spares of the rest
    Grow(grow::Args),
    /// Restore every partition from the backups that its nodes made, onto blank nodes
    Restore(restore::Args),
    /// Show every partition and node, problems first
    Status(status::Args),
    /// Ready a node for a restart, or refuse if that is unsafe
    Drain(drain::Args),
    /// Swap one machine for another
    Replace(replace::Args),
    /// Enrol, list or strike the machines that replace dead ones
    #[command(subcommand)]
    Spare(spare::Command),
    /// Show or set what the cluster does by itself
    Auto(auto::Args),
    /// Move every group off a partition, and later remove it
    Retire(retire::Args),
    /// Add a partition on new machines
    AddPartition(add_partition::Args),
    /// Move a group or a range to another partition, while it is in use
    Move(move_range::Args),
    /// Decide which copy of a range serves, after a restore or a forced recovery
    Reconcile(reconcile::Args),
    /// Give a serving lone node two more copies
    AddReplicas(add_replicas::Args),
    /// Give the cluster a catalogue, which replaces machines and balances the pool
    AddCatalogue(add_catalogue::Args),
    /// Add, switch to or remove a standby region
    #[command(subcommand)]
    Region(region::Command),
    /// Let a doubtful election go on, where there is no catalogue to ask
    Confirm(confirm::Args),
    /// Make a waiting partition go on without its missing nodes
    ForceRecover(force_recover::Args),
}

pub fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Up(args) => up::run(args, out),
        Command::Init(args) => init::run(args, out),
        Command::Grow(args) => grow::run(args, out),
        Command::Restore(args) => restore::run(args, out),
        Command::Status(args) => status::run(args, out),
        Command::Drain(args) => drain::run(args, out),
        Command::Replace(args) => replace::run(args, out),
        Command::Spare(command) => spare::run(command, out),
        Command::Auto(args) => auto::run(args, out),
        Command::Retire(args) => retire::run(args, out),
        Command::AddPartition(args) => add_partition::run(args, out),
        Command::Move(args) => move_range::run(args, out),
        Command::Reconcile(args) => reconcile::run(args, out),
        Command::AddReplicas(args) => add_replicas::run(args, out),
        Command::AddCatalogue(args) => add_catalogue::run(args, out),
        Command::Region(command) => region::run(command, out),
        Command::Confirm(args) => confirm::run(args, out),
        Command::ForceRecover(args) => force_recover::run(args, out),
    }
}
