//! Requests and results as JSON.

mod input;
mod request;
mod result;

pub use input::{Input, Mistake};
pub use request::{Asked, Line};
pub use result::{AnswerLine, Failure, Field, HeadLine, ItemLine, ResultLine};
