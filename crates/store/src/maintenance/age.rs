//! Which commits are old enough for what they wrote to be deleted.

use std::time::Duration;

use crate::core::Core;
use crate::{Seq, Store};

impl Core {
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.ledger.lock().catalog.age(&*self.env.clock).seq_older_than(age)
    }
}

impl Store {
    /// A `seq` whose commits are all at least `age` old, whatever any wall clock says or said. It
    /// may be early by a second or 2% of `age`, and by any time that the machine was down.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.core.seq_older_than(age)
    }
}
