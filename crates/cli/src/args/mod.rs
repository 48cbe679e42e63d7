//! Arguments that several commands take.

mod member;
mod scrub;
mod store;
mod target;
mod units;

pub use member::MemberArgs;
pub use scrub::ScrubArgs;
pub use store::{Create, StoreArgs};
pub use target::{Place, Remote, Target, TlsArgs};
pub use units::{History, Size, Span};
