//! What a replica has for its driver. A message waits here until its term is on the disk.

use crate::Output;

#[derive(Default)]
pub(crate) struct Outbox {
    /// Each message, with the term that it waits for.
    held: Vec<(u64, Output)>,
    ready: Vec<Output>,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.ready.push(output);
    }

    pub fn hold(&mut self, term: u64, message: Output) {
        self.held.push((term, message));
    }

    /// Lets out the messages of the terms up to `durable`.
    pub fn let_out(&mut self, durable: u64) {
        let free = self.held.extract_if(.., |(term, _)| *term <= durable);
        self.ready.extend(free.map(|(_, message)| message));
    }

    pub fn take(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.ready)
    }
}
