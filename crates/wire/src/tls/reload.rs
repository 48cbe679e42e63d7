//! Takes up new certificate files.
//!
//! Every connection asks for the current set, on a network thread. So only this module's thread
//! reads the files, and it holds no lock while it does: a mount that hangs stops nothing else.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;

use super::{Holder, Paths, Pems, Set, blame};

/// The pause between two readings of the files, and between two looks at the set's dates.
const GAP: Duration = Duration::from_millis(200);
/// A reading that takes this long has hung.
const HUNG_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Loaded {
    /// What `set` was made from.
    pems: Pems,
    set: Arc<Set>,
    dated_at: Instant,
    pub holder: Holder,
    /// What the files hold now, if that is not in use. It is empty if they cannot be read.
    refused: Option<Pems>,
    /// When the reading began that is under way.
    reading_since: Option<Instant>,
}

/// Reads and checks the files, and goes on reading them for as long as the result is held.
pub(super) fn start(paths: Paths) -> io::Result<Arc<Mutex<Loaded>>> {
    let pems = paths.read()?;
    let set = Arc::new(Set::parse(&paths, &pems)?);
    set.warn_of_gaps(&paths.files);
    let (dated_at, holder) = (Instant::now(), Holder::Caller);
    let loaded = Loaded { pems, set, dated_at, holder, refused: None, reading_since: None };
    let loaded = Arc::new(Mutex::new(loaded));
    let weak = Arc::downgrade(&loaded);
    thread::Builder::new().name("tls-files".into()).spawn(move || follow(&paths, &weak))?;
    Ok(loaded)
}

fn follow(paths: &Paths, loaded: &Weak<Mutex<Loaded>>) {
    loop {
        thread::sleep(GAP);
        let Some(loaded) = loaded.upgrade() else { return };
        loaded.lock().reading_since = Some(Instant::now());
        let (crl, pems) = (paths.read_crl(), paths.read());
        let mut loaded = loaded.lock();
        loaded.reading_since = None;
        // Refused files are tried again, since time alone may make them valid.
        let found = pems.as_ref().ok().cloned().unwrap_or_default();
        match pems.and_then(|pems| loaded.take_up(paths, pems)) {
            Ok(()) => loaded.refused = None,
            Err(error) => {
                loaded.refuse(found, &error);
                // A revocation does not wait for the other files to be mended.
                let rest = loaded.pems.clone();
                crl.and_then(|crl| loaded.take_up(paths, Pems { crl, ..rest })).ok();
            }
        }
    }
}

impl Loaded {
    /// The set to use now. Authorities expire out of it even while the files hang.
    pub fn current(&mut self, paths: &Paths) -> Arc<Set> {
        if self.dated_at.elapsed() >= GAP {
            self.dated_at = Instant::now();
            if self.set.is_outdated()
                && let Ok(set) = Set::as_of_now(paths, &self.pems)
            {
                set.warn_of_gaps(&paths.files);
                self.set = Arc::new(set);
            }
            if self.reading_since.is_some_and(|since| since.elapsed() >= HUNG_AFTER) {
                let why = "reading it, its key or its authorities has hung";
                self.refuse(Pems::default(), &blame(&paths.files.cert, why));
            }
        }
        self.set.clone()
    }

    pub fn has_refused_files(&mut self, paths: &Paths) -> bool {
        self.current(paths);
        self.refused.is_some()
    }

    fn take_up(&mut self, paths: &Paths, pems: Pems) -> io::Result<()> {
        if pems != self.pems {
            let (set, old) = (Set::parse(paths, &pems)?, self.current(paths));
            // An old list must not keep its authority trusted, but a wrong one would undo revocations.
            if set.has_foreign_crl && pems.crl != self.pems.crl {
                return Err(blame(&paths.files.ca, "the new revocation list is of none of these"));
            }
            set.may_replace(&old, &self.holder).map_err(|why| blame(&paths.files.cert, why))?;
            set.warn_of_gaps(&paths.files);
            (self.pems, self.set) = (pems, Arc::new(set));
            tracing::info!(cert = %paths.files.cert.display(), "reloaded the TLS certificates");
        }
        Ok(())
    }

    /// A reason may quote the time, so it is logged once for each state of the files.
    fn refuse(&mut self, found: Pems, error: &io::Error) {
        if self.refused.as_ref() != Some(&found) {
            tracing::warn!(%error, "keeping the previous TLS certificates");
        }
        self.refused = Some(found);
    }
}
