//! What a checkpoint that a caller asks for covers.

use std::sync::mpsc;
use std::time::Duration;

use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::layout::Layout;
use shardroot_store::{Commit, Options, Store};

#[test]
fn a_checkpoint_covers_a_commit_whose_answer_is_still_under_way() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Options::creating()).unwrap();
    let ((answer, answered), (release, held)) = (mpsc::channel(), mpsc::channel::<()>());
    // The answer lasts until a checkpoint that does not wait for it has had ample time.
    store.submit(Commit::new().put(0, "k", "v"), move |outcome| {
        _ = (answer.send(outcome), held.recv_timeout(Duration::from_secs(1)));
    });
    answered.recv().unwrap().unwrap();
    store.checkpoint().unwrap();
    let layout = Layout::open(&Files::new(Env::os(dir.path()).disk, 8).into()).unwrap();
    drop(release);
    assert_eq!(layout.checkpointed.overview.position.head.seq, 1);
}
