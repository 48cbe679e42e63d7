//! Keeps on a machine a trace of each backup by hand that its user has made of a lone store.
//!
//! A machine that is put back with its memory keeps its store's line, and so passes for its own later
//! state. But a notch is durable before the record that names it, and a tally only grows. So a tally
//! that lacks a record's notch is from before that backup.

use std::env;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

const NAME: &str = "backups";

type Sign = [u8; 8];

/// One backup's trace in a tally.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Notch {
    /// The tally's first sign, which tells it from another user's or machine's.
    tally: Sign,
    /// Of a fixed width, so that a record's size does not depend on the user's other backups.
    #[serde(with = "postcard::fixint::le")]
    offset: u64,
    sign: Sign,
}

/// A file of what the user's backups remember on this machine.
pub fn state_file(name: &str) -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(
        state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("shardroot").join(name),
    )
}

impl Notch {
    /// `sign` must be that of no other backup.
    pub fn cut(sign: u64) -> io::Result<Self> {
        let (path, sign) = (state_file(NAME).ok_or(io::ErrorKind::NotFound)?, sign.to_le_bytes());
        let folder = path.parent().expect("it is in a folder");
        fs::create_dir_all(folder)?;
        let mut file = File::options().create(true).read(true).append(true).open(&path)?;
        file.write_all(&sign)?;
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        let offset = file.stream_position()? - sign.len() as u64;
        Ok(Self { tally: sign_at(&file, 0)?, offset, sign })
    }

    /// Whether this user has the tally that it was cut in, as that was before. Any other says nothing.
    pub fn is_undone(&self) -> bool {
        let file = state_file(NAME).and_then(|path| File::open(path).ok());
        let same = file.filter(|file| sign_at(file, 0).ok() == Some(self.tally));
        same.is_some_and(|file| sign_at(&file, self.offset).ok() != Some(self.sign))
    }
}

fn sign_at(tally: &File, offset: u64) -> io::Result<Sign> {
    let mut sign = Sign::default();
    tally.read_exact_at(&mut sign, offset).map(|()| sign)
}
