//! A store in this process, as a target.

use shardroot_store::{Commit, Read, Store, Stream};

use crate::{Readers, Reply, Session, Target};

/// Shardroot as a library.
pub struct Library {
    store: Store,
    readers: Readers,
}

struct LibrarySession(Stream, Readers);

impl Library {
    /// Reads run on `readers` threads, or with none on the generator's own.
    pub fn new(store: Store, readers: usize) -> Self {
        let reader = store.clone();
        let read = move |reads: &[Read]| match reader.read(reads) {
            Ok(reads) => Ok(reads.answers),
            Err(error) => Err(error.to_string()),
        };
        Self { store, readers: Readers::new(readers, read) }
    }
}

impl Target for Library {
    fn session(&self) -> Box<dyn Session> {
        Box::new(LibrarySession(self.store.stream(), self.readers.clone()))
    }
}

impl Session for LibrarySession {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        self.0.submit(commit, move |outcome| reply.commit(outcome));
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        self.1.read(reads, reply);
    }
}
