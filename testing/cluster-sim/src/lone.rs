//! A partition that begins as a lone store on node 0, and grows.

use shardroot_replication::{Replica, VoterList};
use shardroot_store::{Options, Result, Store};

use crate::Cluster;

impl Cluster {
    /// Makes a lone store on node 0, and serves it.
    pub fn create_alone(&mut self) {
        let process = self.nodes[0].machine.process();
        let options = Options { create: true, ..self.options.clone() };
        Store::open_in(process.env(), options).and_then(|it| it.close()).expect("a sound disk");
        process.kill();
        self.nodes[0].is_sole = true;
        self.start(0);
    }

    /// Has node 0 begin to grow, if it is running alone. Says whether it did.
    pub fn enrol(&mut self) -> bool {
        let (node, members) = (&self.nodes[0], self.members());
        let store = node.lone.clone().filter(|_| node.process.is_alive() && !node.paused);
        if let Some(catalogue) = &mut self.catalogue {
            catalogue.exchange(store.is_some().then(|| VoterList::alone(members[0].clone())));
        }
        let enrol = |store| Replica::enrol(&store, members[0].clone(), &members[1..]).is_ok();
        let is_enrolled = store.is_some_and(enrol);
        if is_enrolled {
            self.count("lone stores enrolled");
            self.begin_replica(0).expect("an enrolled store needs no operator");
        }
        is_enrolled
    }

    /// Starts what the process of `node` is to run, as a server does.
    pub(crate) fn begin_life(&mut self, node: usize) -> Result<()> {
        let env = self.nodes[node].process.env();
        let open = || match Replica::is_enrolled(&env)? {
            true => Ok(None),
            false => Store::open_in(env.clone(), self.options.clone()).map(Some),
        };
        match if self.nodes[node].is_sole { open() } else { Ok(None) } {
            Ok(None) => return self.begin_replica(node),
            Ok(store) => self.nodes[node].lone = store,
            // A lone node exits when its disk fails as it starts.
            Err(shardroot_store::Error::Io { .. }) => self.kill(node),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
