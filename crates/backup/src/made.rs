//! What a backup is asked to copy, and what it has made.

use shardroot_store::Head;

/// What a backup copies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// Copies everything anew, and relies on no earlier backup.
    // Gains a backup that shares no pack, and so no damage, with an earlier one. Off, because it
    // copies the whole store: 1.9-2.1 s against 0.07-0.11 s after one put
    // (journal/figures/figures-0.1.0.md). Turn it on when `check` has found damage:
    // journal/backups/backups.md.
    pub full: bool,
    /// Leaves out the commits since the last backup, so only the backup's own root can be restored.
    // A first backup took 1.9-2.1 s with it, and 5.6-5.8 s without
    // (journal/figures/figures-0.1.0.md). Off, because no root between two backups can then be
    // restored. Turn it on if the backups' own roots are enough: journal/backups/backups.md.
    pub skip_history: bool,
    /// Goes on though the place's backups are of another copy of the store, or of another history.
    /// From then on a restore gives this one, and the other is refused.
    // It gains no speed. Off, because a stray copy would displace the real store's backups. Turn it
    // on once, after restoring or moving a lone store: journal/backups/backups.md.
    pub take_over: bool,
}

/// A backup that is complete and durable.
#[derive(Clone, Copy, Debug)]
pub struct Made {
    /// Its number in the place.
    pub number: u64,
    /// Its root.
    pub head: Head,
    /// Bytes written to the place. 0 if the newest backup was of this root already.
    pub bytes_copied: u64,
    /// Every root from here to `head` can be restored.
    pub from_seq: u64,
}
