//! What a replica says about itself.

use std::fmt;

use shardroot_store::{Head, Levels};

use crate::Member;

/// A replica's view of itself and its partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// What it does now.
    pub role: Role,
    /// It is a standby whose store may be read. With no leader, that store only grows staler.
    pub stands_by: bool,
    /// The region that is active by its log, if that has standbys.
    pub region: Option<String>,
    /// The highest term that it has seen.
    pub term: u64,
    /// The leader, if it knows one.
    pub leader: Option<Member>,
    /// Whether it has caught up since it started.
    pub trusted: bool,
    /// Whether its copy is known to be damaged, and waits for a repair.
    pub damaged: bool,
    /// Why it does not serve, and the way out.
    pub waiting: Option<String>,
    /// Why it fails its reads or its commits, though it leads or follows.
    pub stall: Option<String>,
    /// The members. Empty until it holds part of the partition.
    pub members: Vec<MemberStatus>,
    /// On a leader: a change of members is under way. Until it ends, a new voter cannot stand in
    /// for an old one.
    pub changing: bool,
    /// On a leader: why the cluster's catalogue may lack its list of voters. Promotions wait meanwhile.
    pub unlisted: Option<String>,
    /// On the catalogue's leader: the former nodes that must be [called off](crate::Request::CallOff),
    /// before one that has been replaced since can be removed.
    pub awaited_off: Vec<String>,
    /// A forced recovery has left one voter, so callers' commits must wait for a second.
    pub awaits_copy: bool,
    /// Those of the last membership in its log. Its store has the saved ones.
    pub levels: Levels,
    /// The index of the entry that names the members. It rises with each change.
    pub membership_index: u64,
    /// The last entry in its log.
    pub last_index: u64,
    /// That entry's term. Logs are compared by this first, and then by their length.
    pub last_term: u64,
    /// The latest [era](crate::era) whose log is known to have all of its saved commits.
    pub kept_in_era: u64,
    /// Whether its own history has replaced it, so that no recovery can be forced on it.
    pub is_replaced: bool,
    /// The root of the last commit in its log. After a crash its store's may be short of that, though
    /// the commit was saved.
    pub last_head: Head,
    /// The last commit in its log that it knows to be saved. Another leader may have given later
    /// `seq`s to other commits.
    pub saved_head: Head,
    /// That of the survivor, if its log's last forced recovery was a takeover. Release 0.6.0 drops it.
    pub taken_over_at: Option<Head>,
    /// The last entry that is committed, and durable here.
    pub saved_index: u64,
    /// How fast a peer may fetch from it without slowing commits, from
    /// [`FIRST_GEAR`](crate::FIRST_GEAR) to [`TOP_GEAR`](crate::TOP_GEAR).
    pub gear: u32,
}

/// What a replica does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It takes commits and serves reads.
    Leader,
    /// It serves reads.
    Follower,
    /// It serves nothing yet. [`Status::waiting`] says why.
    Recovering,
    /// It was replaced, and will never serve again.
    Removed,
}

/// One member, as a replica sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    /// Who it is.
    pub member: Member,
    /// Whether it counts toward quorums.
    pub voter: bool,
    /// Whether it is in the standby region. It may still vote.
    pub standby: bool,
    /// Whether it is being replaced.
    pub leaving: bool,
    /// Whether it is trusted, answering and caught up. Only the leader knows.
    pub healthy: Option<bool>,
    /// How many committed entries it lacks. Only the leader knows.
    pub lag: Option<u64>,
}

/// The way out of a doubtful election at `address`, and its risk.
pub fn how_to_confirm(address: &str) -> String {
    format!(
        "Other nodes may have come to vote since its disk was written. If no running node of this \
         partition is on an old copy of its disk or has been replaced, `cluster confirm {address}` goes \
         on and loses nothing. Otherwise that serves old data, and may lose saved commits"
    )
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Role::Leader => "leader",
            Role::Follower => "follower",
            Role::Recovering => "recovering",
            Role::Removed => "removed",
        })
    }
}
