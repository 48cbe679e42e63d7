//! Format 1, which had no lease.

use serde::Deserialize;
use shardroot_store::legacy::Upgrade;
use shardroot_store::{Head, Info};

use super::v2::{self, History};
use crate::pack::{Chunk, Needs};

#[derive(Deserialize)]
pub struct Record {
    number: u64,
    info: Info,
    head: Head,
    time: u64,
    store_bytes: u64,
    image: Vec<Option<Chunk>>,
    index: Vec<Chunk>,
    needs: Needs,
    history: Option<History>,
}

impl Upgrade<v2::Record> for Record {
    fn upgrade(self) -> v2::Record {
        v2::Record {
            number: self.number,
            info: self.info,
            head: self.head,
            time: self.time,
            current_at: 0,
            line: 0,
            owner: None,
            store_bytes: self.store_bytes,
            image: self.image,
            index: self.index,
            needs: self.needs,
            history: self.history,
            trailer: None,
            disk: None,
        }
    }
}
