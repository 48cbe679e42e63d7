//! A checkpoint under load sends its logs to the disk first, and then syncs many at once.

use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::{Commit, Options};

use crate::{on_log, roomy_options, strike_once};

const SHARDS: u32 = 40;

/// Commits to every shard until a checkpoint that began by itself has ended. Gives how many.
fn load_until_checkpointed(rig: &Rig) -> usize {
    let mut commits = 0;
    while rig.store().stats().checkpoints == 0 {
        let put = |commit: Commit, shard| commit.put(shard, "key", format!("({commits})"));
        rig.commit((0..SHARDS).fold(Commit::new(), put)).unwrap().unwrap();
        rig.world.run_for(Duration::from_millis(50));
        commits += 1;
    }
    commits
}

#[test]
fn a_log_whose_sending_fails_is_written_again_before_its_copies_go() {
    let options = Options { descriptors: Some(1024), ..roomy_options(SHARDS + 2, 1 << 20) };
    let mut rig = Rig::opened(1, options);
    let struck = strike_once(&rig.process, Fault::Fail, |call| on_log(call, CallKind::WriteBack));
    let commits = load_until_checkpointed(&rig);
    assert!(struck(), "logs this small are sent only in a round");
    rig.power_loss(Survival::Nothing);
    rig.recover();
    assert_eq!(rig.store().head().seq, commits as u64);
}
