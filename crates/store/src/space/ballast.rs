//! A replica's last space, for when another program takes all that is freed, the reserve included.
//!
//! A lone store that cannot write still reads. A replica closes, and then needs a leader, and an
//! election writes. So this file is given up a slice at a time, each in the write that needs it.

use std::sync::Arc;

use parking_lot::Mutex;

use super::reserve::size_of;
use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::Name;

const MOST_BYTES: u64 = 1 << 20;
const SLICE: u64 = 16 << 10;

pub(super) struct Ballast {
    files: Arc<Files>,
    size: Mutex<u64>,
}

impl Ballast {
    pub fn open(files: Arc<Files>) -> Result<Option<Self>> {
        Ok(size_of(&files, Name::Ballast)?.map(|size| Self { files, size: size.into() }))
    }

    /// Makes it whole, for a disk of `total` bytes.
    pub fn mend(&self, total: u64) -> Result<()> {
        let (mut size, wanted) = (self.size.lock(), (total / 256).min(MOST_BYTES) / SLICE * SLICE);
        if *size < wanted {
            self.files.open(Name::Ballast, Mode::Create)?.allocate(wanted)?;
            *size = wanted;
        }
        Ok(())
    }

    /// Frees a slice, and says whether it could.
    pub fn shave(&self) -> bool {
        let mut size = self.size.lock();
        let Some(rest) = size.checked_sub(SLICE) else { return false };
        *size = rest;
        self.files.open(Name::Ballast, Mode::Write).and_then(|file| file.set_size(rest)).is_ok()
    }
}
