//! From one copy to three, while commits go on.
//!
//! A lone store is first [enrolled](Replica::enrol): it records a membership in which it alone
//! votes, and the new nodes learn. A replica then [adopts](Replica::adopt) it, and elects itself.
//! The rest is the usual work of a leader, so it goes on after any restart.

use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::format::Name;
use shardroot_store::{Error, Result, Store};

use super::Replica;
use crate::log::Log;
use crate::membership::Membership;
use crate::promise::Claim;
use crate::{Config, Input, Member};

impl Replica {
    /// Whether the directory of a node that began alone must now be [opened](Self::open) as a
    /// replica. A store that is missing or damaged counts as it did when it was last opened.
    pub fn is_enrolled(env: &Env) -> Result<bool> {
        let has_run = Files::new(env.disk.clone(), 1).size(Name::Replica)?.is_some();
        Ok(has_run || Store::is_replicated(env)?)
    }

    /// Records in a lone `store` that `me` is to lead it, and `new` are to copy it. It blocks for
    /// a checkpoint, and commits go on.
    pub fn enrol(store: &Store, me: Member, new: &[Member]) -> Result<()> {
        let membership =
            Membership::sole(me, store.levels()).growing(new).map_err(Error::Invalid)?;
        store.mark_replicated(membership.encode())
    }

    /// Takes the place of an enrolment that failed, which a later checkpoint could still record.
    pub fn enrol_alone(store: &Store, me: Member) -> Result<()> {
        store.mark_replicated(Membership::sole(me, store.levels()).encode())
    }

    /// As [`open`](Self::open), with an enrolled store that is still open. After an error that
    /// store is closed.
    pub fn adopt(
        env: Env,
        store: Store,
        config: Config,
        post: impl Fn(Input) + Send + Sync + 'static,
    ) -> Result<Self> {
        // The promise is written first, so that commits do not wait for it.
        let adopted = Claim::check(&env, &config).and_then(Claim::take).and_then(|promise| {
            Self::start(env, config, post, |inbox| {
                let log = store.become_replica(inbox.listener())?;
                Ok(((store.clone(), Log::open(log)?, None), promise))
            })
        });
        let replica = adopted.inspect_err(|_| drop(store.close()))?;
        // This store has been serving all along, and commits must not wait.
        replica.node.config.process.set_sole(true);
        Ok(replica)
    }
}
