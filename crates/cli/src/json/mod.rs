//! Requests and results as JSON.

mod change;
mod dumped;
mod input;
pub(crate) mod level5;
mod request;
mod result;

pub use change::{OpLine, Where, time_of};
pub use dumped::{CUT_SHORT, DumpLine, DumpSource, Dumped, key_mark};
pub(crate) use dumped::{RawLine, RuleField};
pub(crate) use input::without_mark;
pub use input::{Input, Mistake};
pub(crate) use request::Spelled;
pub use request::{Asked, Line};
pub use result::{AnswerLine, Failure, Field, HeadLine, ItemLine, ResultLine, size_of_reads};
