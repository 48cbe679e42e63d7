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

mod ages;
mod answers;
mod attempt;
mod backup;
mod bucket;
mod check;
mod copier;
mod descent;
mod destination;
mod error;
mod extract;
mod fault;
mod folder;
mod fork;
mod hardware;
mod held;
mod history;
mod inherit;
mod key;
mod latest;
mod lease;
mod legacy;
mod level4;
mod line;
mod made;
mod moment;
mod mounts;
mod pack;
mod place;
mod prune;
mod record;
mod restart;
mod restore;
mod settings;
mod site;
mod stamps;
mod work;

pub use ages::age_backups;
pub use backup::{Made, Scope, backup, backup_checked, backup_latest, backup_rival};
pub use check::{Checked, Damage, Listed, State, check, label, list, read_back};
pub use error::{Error, Result};
pub use extract::{Extracted, extract};
pub use fork::expect_no_fork;
pub use key::{Keys, rekey};
pub use latest::{Latest, Look};
pub use lease::{Covered, Holder, Lease};
pub use level4::expect_readable_by_peers;
pub use line::{is_origin, origin_of};
pub use moment::{InFlight, Moment};
pub use place::{Place, is_url};
pub use prune::{Keep, Pruned, prune};
pub use restart::Restart;
pub use restore::{Found, Restored, Target, restore};
pub use site::CHOSEN;
pub use work::Work;
