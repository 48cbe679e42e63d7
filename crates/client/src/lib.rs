//! A Shardroot client that batches, follows leaders and retries exactly once.
//!
//! ```no_run
//! use shardroot_client::{Client, Commit, Config};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(["127.0.0.1:7400"], Config::default()).await?;
//! let message = Commit::new().append(17, "c/9/m/", "hi").add(3, "unread/bob", 1);
//! let receipt = client.commit(message).await?;
//! let unread = client.get(3, "unread/bob").await?;
//! assert!(unread.is_some_and(|unread| unread.version >= receipt.seq));
//! # Ok(())
//! # }
//! ```

// The modules, from the bottom layer up. Each uses only those in the paragraphs before its own, and
// the command's test `layers` holds them to that.

mod laggards;
mod pace;
mod spread;

// 1. Reaching one partition's nodes. These are a knot: they use one another, through `Route`.
mod budget;
mod connections;
mod crowd;
mod error;
mod feed_lines;
mod fleet;
mod known;
mod lane;
mod members;
mod route;
mod search;
mod succession;
mod turnstile;
mod unnamed;
mod window;

// 2. Reading from them. `readers` and `reads` are a knot.
mod complaint;
mod readers;
mod reads;
mod scan;

// 3. The client, its commits, its feeds and its groups. These are a knot, through `Client`.
mod client;
mod commits;
mod entries;
mod groups;
mod history;
mod identity;

// 4. What is made of the client's calls, and then the core of the other languages' clients.
mod compact;
mod erase;
mod inspect;
mod transact;

pub mod hosted;

#[cfg(test)]
mod tests;

use std::time::Duration;

pub use shardroot_groups::feed::{ALL_LANES, Entries, Event, PoolCursor};
pub use shardroot_groups::timers::Timer;
pub use shardroot_groups::{Position, Positions};
pub use shardroot_types::{Ahead, Appends, Change, Cursor, Group, Letter, Proof, Selection};
pub use shardroot_types::{
    Answer, Bytes, Cause, Commit, CommitError, Condition, Expect, Head, Identity, Item, Op,
    Outcome, Page, Read, Reads, Receipt, Retention, Root, Scan, Seq, ShardId, Versioned,
};
pub use shardroot_types::{Conflict, Piece, Place};
pub use shardroot_wire::{Tls, TlsFiles, pb};

pub use client::Client;
pub use erase::{Erasure, Tour};
pub use error::{Error, Result};
pub use groups::{
    GroupDump, GroupReader, GroupWatch, LaneEntries, Location, Mirror, Queue, Update, Updates,
};
pub use history::Watch;
pub use inspect::{Dump, Leader, NodeStatus, PartitionStatus};
pub use transact::Transaction;

/// A client's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The partition to use. [`Client::partition`] reaches the others. With none it is 0, and
    /// requests are invalid unless one of the given addresses belongs to that partition.
    pub partition: Option<u32>,
    /// The client's certificate, for nodes that use TLS.
    pub tls: Option<Tls>,
    /// How long a request may take, over all of its retries.
    pub timeout: Duration,
    /// Spreads reads over the followers, and the leader if both are slow or one is away. They stay linearizable.
    /// A read that one replica is slow to answer goes to a second as well.
    // Takes reading off the leader, which sets a partition's rate. The gain over reading from the
    // leader alone was not measured; over spreading reads on all three, the leader's CPU fell from
    // 65-69 to 54-55 µs a commit. Off, because each read then waits for a round trip to the leader.
    // Turn it on when reads fill the leader's cores: journal/reads/reads-beside-commits.md.
    pub follower_reads: bool,
    /// Reads from the nearest copy, such as a standby, which may lack what others have committed in
    /// this long. It never lacks what this client has seen or saved. Feeds come from there too.
    // A read in the standby region then takes no trip to the active one, and needs no leader. Off,
    // because reads are no longer linearizable. Turn it on where they need not be: journal/replication/standby-region.md.
    pub max_stale: Option<Duration>,
    /// How many bytes of unanswered commits to hold for a partition, and separately of reads. As
    /// much again may wait for each range of groups that no partition serves.
    pub queue_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            partition: None,
            tls: None,
            timeout: Duration::from_secs(30),
            follower_reads: false,
            max_stale: None,
            queue_bytes: 64 << 20,
        }
    }
}
