//! A sample of the roots that commits returned, for a rig to check observers against.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Mutex;

use anyhow::Result;
use serde_json::json;
use shardroot_store::{Outcome, Root, Seq};

use crate::output::Output;

pub struct Roots {
    one_in: Option<NonZeroU16>,
    unprinted: Mutex<BTreeMap<(Option<u32>, Seq), Root>>,
}

impl Roots {
    pub fn new(one_in: Option<NonZeroU16>) -> Self {
        Self { one_in, unprinted: Mutex::default() }
    }

    /// The root itself decides whether it is kept, so everyone who sees it makes the same choice.
    /// Only a group's commit comes with a `partition`.
    pub fn note(&self, outcome: &Outcome, partition: Option<u32>) {
        if let (Some(one_in), Ok(receipt)) = (self.one_in, outcome)
            && u16::from_be_bytes([receipt.root.0[0], receipt.root.0[1]]) % one_in == 0
        {
            let mut unprinted = self.unprinted.lock().expect("no holder panics");
            unprinted.insert((partition, receipt.root_seq), receipt.root);
        }
    }

    pub fn print(&self, out: Output) -> Result<()> {
        let roots = std::mem::take(&mut *self.unprinted.lock().expect("no holder panics"));
        roots.iter().try_for_each(|((partition, seq), root)| {
            let mut line = json!({"root_seq": seq, "root": root.to_string()});
            if let Some(partition) = partition {
                line["partition"] = json!(partition);
            }
            out.line(&line)
        })
    }
}
