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
    unprinted: Mutex<BTreeMap<Seq, Root>>,
}

impl Roots {
    pub fn new(one_in: Option<NonZeroU16>) -> Self {
        Self { one_in, unprinted: Mutex::default() }
    }

    /// The root itself decides whether it is kept, so everyone who sees it makes the same choice.
    pub fn note(&self, outcome: &Outcome) {
        if let (Some(one_in), Ok(receipt)) = (self.one_in, outcome)
            && u16::from_be_bytes([receipt.root.0[0], receipt.root.0[1]]) % one_in == 0
        {
            self.unprinted.lock().expect("no holder panics").insert(receipt.root_seq, receipt.root);
        }
    }

    pub fn print(&self, out: Output) -> Result<()> {
        let roots = std::mem::take(&mut *self.unprinted.lock().expect("no holder panics"));
        roots.iter().try_for_each(|(seq, root)| {
            out.line(&json!({"root_seq": seq, "root": root.to_string()}))
        })
    }
}
