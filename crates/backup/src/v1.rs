//! A backup's record as format 1 has it. These types never change.

use serde::Deserialize;
use shardroot_store::{Head, Info};

use crate::pack::{Chunk, Needs};
use crate::record::{self, History};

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

impl From<Record> for record::Record {
    fn from(old: Record) -> Self {
        let Record { number, info, head, time, store_bytes, image, index, needs, history } = old;
        Self {
            version: 1,
            number,
            info,
            head,
            time,
            current_at: 0,
            line: 0,
            owner: None,
            store_bytes,
            image,
            index,
            needs,
            history,
            trailer: None,
        }
    }
}
