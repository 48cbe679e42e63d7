//! `prove`: the proof that a shard's root is part of the global root, and its offline check.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardroot_store::audit::Proof;
use shardroot_store::observer::Observer;
use shardroot_store::{Head, Root, Seq, ShardId};

use crate::args::{Place, Target};
use crate::json::HeadLine;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(mut_group("target", |group| group.arg("check")))]
pub struct Args {
    /// The shard. With --check, the proof must be of this one
    #[arg(long, value_name = "N", required_unless_present = "check")]
    shard: Option<ShardId>,
    /// Check a proof that this command printed, with no store; `-` is standard input
    #[arg(long, value_name = "FILE", requires = "root")]
    check: Option<PathBuf>,
    /// With --check: the global root that you trust, such as a commit's. Anyone can make up a proof
    /// for a root of their own
    #[arg(long, value_name = "HEX", conflicts_with_all = ["dir", "addr"])]
    root: Option<Root>,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize, Deserialize)]
struct ProofLine<H> {
    #[serde(flatten)]
    head: H,
    shards: u32,
    shard: ShardId,
    shard_root: String,
    path: Vec<String>,
}

#[derive(Deserialize)]
struct GivenHead {
    seq: Seq,
    root: String,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(file) = &args.check {
        return check(&args, &read_proof(file)?, out);
    }
    let shard = args.shard.expect("clap requires it without --check");
    let (proof, head) = match args.target.place_to_read()? {
        Place::Dir(dir) => {
            let snapshot = Observer::open(dir)?.snapshot()?;
            (snapshot.prove(shard)?, snapshot.status().into())
        }
        Place::Remote(remote) => {
            let proof = block_on(async {
                anyhow::Ok(remote.connect_to_show().await?.prove(shard).await?)
            })?;
            let head = HeadLine::new(proof.head);
            (proof, head)
        }
    };
    let path = proof.path.iter().map(Root::to_string).collect();
    let line = ProofLine {
        head,
        shards: proof.shards,
        shard,
        shard_root: proof.shard_root.to_string(),
        path,
    };
    // JSON on a terminal too, since that is what --check reads.
    out.line_as(&line, || serde_json::to_string_pretty(&line).unwrap_or_default())
}

fn check(args: &Args, proof: &Proof, out: Output) -> Result<()> {
    let Proof { head: Head { root, .. }, shard, shard_root, .. } = *proof;
    ensure!(
        proof.holds(),
        "the proof is false: shard {shard}'s root and path do not lead to {root}"
    );
    let trusted = args.root.expect("clap requires it with --check");
    ensure!(root == trusted, "the proof is for root {root}, not {trusted}");
    if let Some(wanted) = args.shard {
        ensure!(shard == wanted, "the proof is for shard {shard}, not {wanted}");
    }
    out.line(&json!({ "valid": true, "root": root.to_string(), "shard": shard, "shard_root": shard_root.to_string() }))
}

fn read_proof(file: &Path) -> Result<Proof> {
    let text = if file == Path::new("-") {
        io::read_to_string(io::stdin())
    } else {
        fs::read_to_string(file)
    };
    let text = text.with_context(|| format!("cannot read {}", file.display()))?;
    let parse = || {
        let line: ProofLine<GivenHead> = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        anyhow::Ok(Proof {
            head: Head { seq: line.head.seq, root: line.head.root.parse()? },
            shards: line.shards,
            shard: line.shard,
            shard_root: line.shard_root.parse()?,
            path: line.path.iter().map(|hash| hash.parse()).collect::<Result<_, _>>()?,
        })
    };
    parse().with_context(|| format!("{} is not one proof as `prove` prints it", file.display()))
}
