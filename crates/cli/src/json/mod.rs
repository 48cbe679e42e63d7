//! Requests and results as JSON.

mod result;

pub use result::{Field, HeadLine};
