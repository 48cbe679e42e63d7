//! Arguments that several commands take.

mod backups;
mod durable;
mod freshen;
mod member;
mod scrub;
mod store;
mod target;
mod units;

pub use backups::{BackupArgs, BackupKey};
pub use durable::{Durable, parse_in_flight, refuse_less_than_was_lost};
pub use freshen::Freshen;
pub use member::MemberArgs;
pub use scrub::ScrubArgs;
pub use shardroot_control::admin::consent::Consent;
pub use shardroot_control::admin::span::Span;
pub use store::{Create, StoreArgs, default_memory};
pub use target::{Place, Remote, Target, TlsArgs};
pub use units::{History, Size};
