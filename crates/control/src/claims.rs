//! Lets one command at a time recreate a partition.
//!
//! A claim is no part of the map, since a plan there would stop the partition's old nodes even if
//! nothing came of it. It lapses unless it is renewed, so a command that dies leaves nothing behind.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shardroot_wire::pb::ClaimRequest;
use tonic::Status;

const LAPSE: Duration = Duration::from_secs(30);

/// For each partition, the token that holds it and when that last said so.
#[derive(Default)]
pub struct Claims(BTreeMap<u32, (u64, Instant)>);

impl Claims {
    /// Grants, renews or releases a claim.
    pub fn ask(
        &mut self,
        now: Instant,
        ClaimRequest { partition, token, release }: ClaimRequest,
    ) -> Result<(), Status> {
        let claims = &mut self.0;
        claims.retain(|_, (_, renewed)| now - *renewed < LAPSE);
        if claims.get(&partition).is_some_and(|&(held, _)| held != token) {
            return Err(Status::already_exists("another command is recreating that partition"));
        }
        match release {
            true => claims.remove(&partition),
            false => claims.insert(partition, (token, now)),
        };
        Ok(())
    }
}
