//! Arguments that several commands take.

mod store;
mod target;
mod units;

pub use store::{Create, StoreArgs};
pub use target::{Place, Remote, Target, TlsArgs};
pub use units::{Size, Span};
