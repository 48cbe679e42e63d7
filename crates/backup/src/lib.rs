//! Incremental backups of a store to a folder or S3, and their restore.
//!
//! ```
//! use shardroot_backup::{Place, Scope, Target, Work, backup, restore};
//! use shardroot_store::observer::Observer;
//! use shardroot_store::{Commit, Options, Store};
//!
//! # let temp = tempfile::tempdir()?;
//! # let [dir, folder, copy] = ["dir", "folder", "copy"].map(|name| temp.path().join(name));
//! let store = Store::open(&dir, Options::creating())?;
//! store.commit(Commit::new().put(17, "greeting", "hi"))?;
//! store.close()?;
//!
//! let place = Place::create(folder.to_str().unwrap())?;
//! backup(Observer::open(&dir)?.snapshot()?, &place, Scope::default(), &Work::default())?;
//! let restored = restore(&place, Target::default(), &copy, &Work::default())?;
//! assert_eq!(restored.head, store.head());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A place holds numbered *records*, one for each backup, and *packs* of chunks. A record is
//! written last and only if its number is free, so a backup is either complete or absent.
//!
//! No locks are needed, because of two rules. Backup `n + 1` uses only the packs of backup `n`, and
//! packs named for `n + 1`. A prune keeps the newest backup and any pack named for a later one, and
//! does not free a number while a backup could still be trying for it. A full backup, which may take
//! many tries, names its packs for a number far ahead. Those are kept until a full one is complete.

// The modules, from the bottom layer up. Each uses only those in the paragraphs before its own, and
// the command's test `layers` holds them to that.

// 1. Plain values, and what the machine says of itself.
mod encoding;
mod layout;
mod made;
mod mounts;

mod error;

mod hardware;
mod latest;
mod ring;
mod site;
mod work;

mod owner;

// 2. Objects: a folder or a bucket of named bytes, which may be encrypted.
mod answers;
mod folder;
mod settings;

mod fault;

mod bucket;

mod place;

mod key;

// 3. Records: what a backup consists of.
mod newest;
mod pack;

mod record;

mod held;
mod history;

// 4. Ownership: who may add a backup, and which backups a restore may believe.
mod descent;
mod destination;
mod fork;

mod line;
mod rekey;

mod ages;
mod lease;

mod legacy;

// 5. Operations: reading and pruning backups, and then making one.
mod check;
mod copier;
mod inherit;
mod prune;
mod restore;
mod stamps;

mod attempt;
mod extract;
mod moment;
mod restart;

mod backup;

pub use ages::age_backups;
pub use backup::{backup, backup_checked, backup_latest, backup_rival};
pub use check::{Checked, Damage, Listed, State, check, label, list, read_back};
pub use error::{Error, Result};
pub use extract::{Extracted, extract};
pub use fork::expect_no_fork;
pub use latest::{Latest, Look, Skew};
pub use lease::{Covered, Holder, Lease};
pub use made::{Made, Scope};
pub use moment::{InFlight, Moment};
pub use owner::{is_origin, origin_of};
pub use place::{Place, is_url};
pub use prune::{Keep, Pruned, prune};
pub use rekey::{has_new_key_first, rekey};
pub use restart::Restart;
pub use restore::{Found, Restored, Target, restore};
pub use ring::Keys;
pub use site::CHOSEN;
pub use work::Work;
