//! Sends commits through `shardroot apply`, and lets the simulation's ledger judge the results.

use std::io::Write;
use std::path::Path;
use std::sync::mpsc;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use shardroot_sim::{Ledger, Rng, Ticket, Workload};
use shardroot_store::{Cause, Commit, CommitError, Op, Options, Outcome, Receipt, ShardId, Store};

use crate::support::{Node, Running};

pub const SHARDS: &str = "64";

/// The commits that are sent after the last answer that a fault waits for.
const AHEAD: usize = 1500;

pub struct Load {
    ledger: Ledger,
    workload: Workload,
    rng: Rng,
}

fn outcome(line: &Value) -> Outcome {
    let message = line["message"].to_string();
    match line["error"].as_str() {
        None => Ok(Receipt {
            ahead: <_>::default(),
            seq: line["seq"].as_u64().unwrap(),
            root: line["root"].as_str().unwrap().parse().unwrap(),
            root_seq: line["root_seq"].as_u64().unwrap(),
        }),
        // The ledger cares only for the kind.
        Some("refused") => Err(CommitError::Refused(Cause::DiskError, message)),
        Some("unknown") => Err(CommitError::Unknown(Cause::DiskError, message)),
        Some(_) => panic!("a plain put gave {line}"),
    }
}

impl Load {
    pub fn new(seed: u64) -> Self {
        let ledger = Ledger::new(SHARDS.parse().unwrap());
        let workload = Workload::new(seed, ledger.free_shards());
        Self { ledger, workload, rng: Rng::with_seed(seed) }
    }

    /// Enters `count` commits. Gives the first one's ticket, and their lines.
    fn requests(&mut self, count: usize) -> (Ticket, String) {
        let first = self.ledger.next_ticket();
        let op = |op: &Op| {
            let Op::Put { shard, key, value } = op else { unreachable!("only puts are drawn") };
            let (key, value) = (BASE64_STANDARD.encode(key), BASE64_STANDARD.encode(value));
            json!({"op": "put", "shard": shard, "key_base64": key, "value_base64": value})
        };
        let line = |_| {
            let (_, commit) = self.ledger.enter(self.workload.puts());
            format!("{}\n", json!({"ops": Vec::from_iter(commit.ops.iter().map(op))}))
        };
        (first, (0..count).map(line).collect())
    }

    /// Feeds `apply`, and calls `fault`, which must end it, while it has hundreds in flight.
    pub fn run_until_fault(&mut self, mut apply: Running, fault: impl FnOnce(&mut Running)) {
        let answers = self.rng.usize(100..1500);
        let ((first, lines), mut stdin) = (self.requests(answers + AHEAD), apply.stdin());
        let (done, wait) = mpsc::channel::<()>();
        std::thread::spawn(move || {
            // The pipe breaks when the process dies. Until then it stays open, so nothing closes.
            let _ = stdin.write_all(lines.as_bytes());
            wait.recv().ok();
        });
        let mut heard: Vec<Value> = (0..answers).map(|_| apply.line()).collect();
        fault(&mut apply);
        drop(done);
        heard.extend(apply.last_lines());
        println!("{} commits were unanswered", answers + AHEAD - heard.len());
        for (ticket, line) in (first..).zip(&heard) {
            assert_eq!(line["error"], Value::Null, "{line}");
            self.ledger.answer(ticket, outcome(line));
        }
    }

    /// Sends `count` commits to `node`, and gives the messages of those that were not saved.
    pub fn send(&mut self, node: &Node, count: usize) -> Vec<String> {
        let (first, lines) = self.requests(count);
        let results = node.call(["apply"]).input(lines).run().lines();
        assert_eq!(results.len(), count);
        (first..)
            .zip(&results)
            .for_each(|(ticket, line)| self.ledger.answer(ticket, outcome(line)));
        results.iter().filter_map(|line| Some(line.get("message")?.to_string())).collect()
    }

    /// Deletes a shard's plain keys, which must succeed.
    pub fn delete_shard(&mut self, node: &Node, shard: ShardId) {
        let request =
            json!({"ops": [{"op": "delete_range", "shard": shard, "start": "k", "end": "l"}]});
        let result = node.call(["apply"]).input(request.to_string()).run().success().last();
        self.ledger.adopt(Commit::new().delete_range(shard, "k", "l"), outcome(&result).unwrap());
    }

    /// Reopens the store. It must hold a whole prefix with all that was returned, and nothing else.
    pub fn audit(&mut self, dir: &Path) {
        let store = Store::open(dir, Options::default()).unwrap();
        self.ledger.audit_reopened(&store).unwrap();
        // Where a carried part never reached the disk, ext4 can show what an earlier power loss left
        // past the file's end. A checkpoint writes those parts again, and cuts nothing.
        store.commit(Commit::new()).unwrap();
        store.checkpoint().unwrap();
        for log in dir.join("logs").read_dir().unwrap() {
            // The store's own work may remove a file meanwhile.
            let bytes = std::fs::read(log.unwrap().path()).unwrap_or_default();
            assert_eq!(self.ledger.stray_in(&bytes), None, "a torn commit left a trace");
        }
    }
}
