//! Requests and results as JSON.

mod dumped;
mod input;
mod request;
mod result;

pub use dumped::{DumpLine, DumpSource, Dumped, key_mark};
pub use input::{Input, Mistake};
pub use request::{Asked, Line};
pub use result::{AnswerLine, Failure, Field, HeadLine, ItemLine, ResultLine};
