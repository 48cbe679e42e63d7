//! What each try at a change of a hold does, so that a retry undoes no later change.
//!
//! Each change ends its tenure. So none can come between what a try finds and what it sends, and a
//! try of an earlier tenure can no longer apply.

use std::sync::OnceLock;

use parking_lot::Mutex;
use shardroot_wire::pb::LegalHold;

use crate::route::Failure;
use crate::{Error, Seq};

const IN_DOUBT: &str = "the group has no such hold. A try got no answer, so it may have been set, and \
                        removed since: set it again if it is still wanted";

/// The calls about one hold under one tenure.
pub(super) trait Try {
    fn tenure(&self) -> Seq;

    async fn find(&self) -> tonic::Result<Option<LegalHold>>;

    async fn send(self, remove: bool) -> tonic::Result<()>;
}

/// `doubt` has the tenure of an earlier try that may have been saved.
pub(super) async fn set(own: impl Try, doubt: &Mutex<Option<Seq>>) -> Result<(), Failure> {
    let earlier = *doubt.lock();
    if earlier.is_some_and(|tenure| tenure != own.tenure()) {
        return own.find().await?.map(drop).ok_or(Error::Failed(IN_DOUBT.into()).into());
    }
    *doubt.lock() = Some(own.tenure());
    let sent = own.send(false).await;
    if sent.as_ref().is_err_and(|it| Error::from(it.clone()).is_moved()) {
        *doubt.lock() = earlier;
    }
    Ok(sent?)
}

/// The hold that is `meant` is the one that the first try finds. It gives that.
pub(super) async fn remove(
    own: impl Try,
    meant: &OnceLock<Option<LegalHold>>,
) -> Result<Option<LegalHold>, Failure> {
    let (found, seq) = (own.find().await?, |it: &LegalHold| it.seq);
    let meant = meant.get_or_init(|| found.clone());
    // With none to remove it still ends the tenure, since an earlier `set` may be on its way.
    if found.as_ref().map(seq) == meant.as_ref().map(seq) {
        own.send(true).await?;
    }
    Ok(meant.clone())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tonic::Status;

    use super::*;

    #[derive(Default)]
    struct Range {
        tenure: Cell<Seq>,
        hold: Cell<Option<Seq>>,
    }

    #[derive(Clone, Copy)]
    enum Fate {
        Answered,
        ReplyLost,
        /// Another group's hold changes just before.
        Overtaken,
    }

    impl Range {
        fn change(&self, remove: bool) {
            self.tenure.update(|it| it + 1);
            self.hold.update(|it| it.or(Some(self.tenure.get())).filter(|_| !remove));
        }
    }

    impl Try for (&Range, Fate) {
        fn tenure(&self) -> Seq {
            self.0.tenure.get()
        }

        async fn find(&self) -> tonic::Result<Option<LegalHold>> {
            Ok(self.0.hold.get().map(|seq| LegalHold { seq, ..<_>::default() }))
        }

        async fn send(self, remove: bool) -> tonic::Result<()> {
            if let Fate::Overtaken = self.1 {
                self.0.tenure.update(|it| it + 1);
                return Err(Status::failed_precondition("moved: its tenure has ended"));
            }
            self.0.change(remove);
            if let Fate::ReplyLost = self.1 { Err(Status::unavailable("lost")) } else { Ok(()) }
        }
    }

    #[tokio::test]
    async fn a_retried_removal_ends_its_own_hold_and_no_later_one() {
        for (first, left) in [(Fate::ReplyLost, Some(3)), (Fate::Overtaken, None)] {
            let (range, meant) = (Range::default(), OnceLock::new());
            range.change(false);
            assert!(remove((&range, first), &meant).await.is_err());
            range.change(false);
            let removed = remove((&range, Fate::Answered), &meant).await.ok().flatten();
            assert_eq!((removed.map(|it| it.seq), range.hold.get()), (Some(1), left));
        }
    }

    #[tokio::test]
    async fn a_retried_setting_undoes_no_later_removal() {
        for (first, is_removed) in
            [(Fate::ReplyLost, true), (Fate::ReplyLost, false), (Fate::Overtaken, false)]
        {
            let (range, doubt) = (Range::default(), Mutex::default());
            assert!(set((&range, first), &doubt).await.is_err());
            if is_removed {
                range.change(true);
            }
            let is_set = set((&range, Fate::Answered), &doubt).await.is_ok();
            assert_eq!([is_set, range.hold.get().is_some()], [!is_removed; 2]);
        }
    }
}
