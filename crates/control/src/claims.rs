//! Lets one command at a time recreate a partition.
//!
//! A claim is no part of the map, since a plan there would stop the partition's old nodes even if
//! nothing came of it. It lapses unless it is renewed, so a command that dies leaves nothing behind.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardroot_wire::pb::ClaimRequest;
use tonic::Status;

const LAPSE: Duration = Duration::from_secs(30);

/// For each partition, the token that holds it and when that last said so.
#[derive(Default)]
pub(super) struct Claims(Mutex<BTreeMap<u32, (u64, Instant)>>);

impl Claims {
    pub fn ask(
        &self,
        ClaimRequest { partition, token, release }: ClaimRequest,
    ) -> Result<(), Status> {
        let mut claims = self.0.lock();
        claims.retain(|_, (_, renewed)| renewed.elapsed() < LAPSE);
        if claims.get(&partition).is_some_and(|&(held, _)| held != token) {
            return Err(Status::already_exists("another command is recreating that partition"));
        }
        match release {
            true => claims.remove(&partition),
            false => claims.insert(partition, (token, Instant::now())),
        };
        Ok(())
    }
}
