//! All that a run did, for comparing two runs of one seed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use shardroot_replication::Message;

use crate::Cluster;

/// What a finished run leaves behind.
pub struct Trace {
    /// How often each thing of note happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// When the run ended.
    pub ended: Duration,
    /// Every message between the nodes, in the order sent, and the node that it was for.
    pub messages: Vec<(usize, Message)>,
    /// The bytes of every file, by node and path.
    pub files: BTreeMap<(usize, PathBuf), Vec<u8>>,
}

impl Trace {
    pub(crate) fn of(cluster: &Cluster) -> Self {
        let mut files = BTreeMap::new();
        for (node, disk) in cluster.nodes.iter().map(|node| node.machine.disk()).enumerate() {
            for path in disk.files() {
                let bytes = disk.read(&path).expect("it was just listed");
                files.insert((node, path), bytes);
            }
        }
        Self {
            counts: cluster.counts.clone(),
            ended: cluster.world.now(),
            messages: cluster.network.tape.clone(),
            files,
        }
    }
}
