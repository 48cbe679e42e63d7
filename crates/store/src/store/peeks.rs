//! Reads that are lent from where they lie, so that a server can copy them straight into a reply.

use crate::tree::{LentPage, Lookup, Reach, Tree};
use crate::{Head, Read, Seq, ShardId, Store};

const SMALL_VALUE: usize = 16 << 10;

impl Store {
    /// If `read` is a get of a small value that was written lately, lends that and its version to
    /// `take`, which must be quick. No copy is made. Otherwise it says false, and that tells nothing.
    pub fn peek(&self, read: &Read, take: impl FnOnce(Head, &[u8], Seq)) -> bool {
        let Read::Get { shard, key } = read else { return false };
        let Some((tree, head)) = self.at_head(*shard) else { return false };
        let take = |value: &[u8], version| {
            (self.stands() && value.len() <= SMALL_VALUE).then(|| take(head, value, version))
        };
        tree.peek(&self.core.forest, key, head.seq, take).is_some()
    }

    /// The same for a scan of the latest keys under a prefix, if an earlier one has left a page.
    pub fn peek_page(&self, read: &Read, take: impl FnOnce(Head, LentPage<'_>)) -> bool {
        let Read::Scan(scan) = read else { return false };
        let Some((tree, head)) = self.at_head(scan.shard) else { return false };
        let take = |mut page: LentPage<'_>| {
            let trimmed = self.deed.as_ref().map_or(0, |deed| deed.trimmed(page.prefix));
            page.prefix = &page.prefix[trimmed..];
            self.stands().then(|| take(head, page))
        };
        read.validate(self.shards()).is_ok()
            && tree.peek_page(&self.core.forest, scan, head.seq, take).is_some()
    }

    /// A shard's tree and the last saved root, if its deed is known to hold there.
    fn at_head(&self, shard: ShardId) -> Option<(&Tree, Head)> {
        let (tree, head) = (self.core.trees.get(shard as usize)?.get()?, self.head());
        let holds = self.deed.as_ref().is_none_or(|deed| {
            let held = deed.check(&self.core, || self.deeds_changed(), head.seq, Reach::Cache);
            matches!(held, Ok(Lookup::Found(()))) && deed.by_key().is_none()
        });
        holds.then_some((tree, head))
    }

    fn stands(&self) -> bool {
        self.check_open().and_then(|()| self.check_epoch()).is_ok()
    }
}
