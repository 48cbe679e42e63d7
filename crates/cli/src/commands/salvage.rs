//! `salvage`: lets a lone store with a damaged commit log go on without the commits that it lost.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_store::env::Env;
use shardroot_store::image::Salvage;

use crate::args::Consent;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A lone store's directory. Its node must be stopped
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    consent: Consent,
    /// Count what cannot be read as damage, though a read error may pass and the commits be sound
    // It gains no speed. Off, because sound commits may go. Turn it on when the error has lasted:
    // journal/bugs/918-salvage-drops-sound-commits-after-read-errors.md.
    #[arg(long)]
    drop_unreadable: bool,
    /// Go on, though some commits are then kept in only some of their shards
    // It gains no speed. Off, because shards may then disagree. Turn it on when the command asks for
    // it and no backup will do: journal/bugs/988-salvage-keeps-commits-that-it-cannot-read.md.
    #[arg(long, requires = "accept_data_loss")]
    accept_partial_commits: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let begin =
        if args.drop_unreadable { Salvage::begin_without_unreadable } else { Salvage::begin };
    let salvage = begin(&Env::os(&args.dir))?;
    let (head, seen) = (salvage.head(), salvage.highest_seen());
    let reach = match seen > head.seq {
        true => format!("They reach at least seq {seen}"),
        false => "Nothing says how many there are".into(),
    };
    let setbacks = salvage.setbacks().clone();
    let shards =
        Vec::from_iter(setbacks.iter().map(|(shard, seq)| format!("shard {shard} to seq {seq}")));
    let earlier = match shards.is_empty() {
        true => String::new(),
        false => format!(
            " Some shards go further back, while the others keep their parts of the same commits: {}.",
            shards.join(", ")
        ),
    };
    let consent = args.consent.lacking(&[format!("{head:?} to {seen}"), earlier.clone()]);
    let is_partial = !shards.is_empty() && !args.accept_partial_commits;
    let flags = Vec::from_iter(
        consent.into_iter().chain(is_partial.then(|| "--accept-partial-commits".into())),
    );
    ensure!(
        flags.is_empty(),
        "the store can go on from seq {}, in a new epoch. All later commits are then lost, also \
         those that were confirmed as saved. {reach}.{earlier} Copy the directory, and unless a \
         backup has more, add {}",
        head.seq,
        flags.join(" and ")
    );
    salvage.accept_loss()?;
    out.line_as(
        &json!({"seq": head.seq, "root": head.root.to_string(), "setbacks": setbacks}),
        || {
            format!(
                "The store goes on from seq {}, in a new epoch.{earlier} Now run `verify`",
                head.seq
            )
        },
    )
}
