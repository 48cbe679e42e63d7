//! Whether a store went on from a backup.
//!
//! History shows that for as long as it reaches the backup. After that a partition has its lines,
//! which each leader draws anew. But a writer that votes alone can be put back together with its
//! memory, and then stays in its line. So each backup of one has it leave a landmark, and the record
//! names that. A store that has neither the history nor the landmark forks the place.

use shardroot_store::catalog::{Landmark, Lineage};
use shardroot_store::image::Image;
use shardroot_store::observer::Snapshot;

use crate::latest::Latest;
use crate::record::Record;
use crate::{Result, history};

/// What the record of a backup of `latest` is to name.
pub fn landmark(latest: &Latest) -> Option<(Landmark, bool)> {
    let Latest { snapshot, votes_alone, .. } = latest;
    let is_alone = *votes_alone || !snapshot.catalog().overview.replicated;
    (is_alone && snapshot.head().seq > 0 && snapshot.format() >= 5).then(|| {
        let (landmark, is_sure) = snapshot.ask_for_landmark();
        if !is_sure {
            tracing::warn!(
                "the node is paused or has crashed, so make the next backup while its history \
                 reaches this one, or that may need --take-over"
            );
        }
        (landmark, is_sure)
    })
}

/// How `snapshot`, at no lower a `seq`, stands to `last`, whose `image` may be unreadable.
pub fn lineage(snapshot: &Snapshot, last: &Record, image: Option<&Image>) -> Result<Lineage> {
    let follows_if = |it| if it { Lineage::Follows } else { Lineage::Parted };
    let (seq, overview) = (last.head.seq, &snapshot.catalog().overview);
    if snapshot.head().seq == seq {
        return Ok(follows_if(snapshot.head() == last.head));
    }
    let by_history = match image {
        Some(image) => history::batch_after(snapshot, seq)?.map(|it| image.is_followed_by(&it)),
        None if seq == 0 => Some(true),
        None => history::batch_after(snapshot, seq - 1)?.map(|it| it.summary.head == last.head),
    };
    if let Some(follows) = by_history {
        return Ok(follows_if(follows));
    }
    let by_lines = match image {
        Some(image) => image.lineage(snapshot.catalog()),
        None => overview.lines.lineage(last.head, last.writer_line),
    };
    let Some((landmark, is_sure)) = last.landmark else { return Ok(by_lines) };
    Ok(match (overview.lineage_by(landmark), by_lines) {
        (Lineage::Follows, _) => Lineage::Follows,
        _ if overview.lineage_by(last.head.into()) == Lineage::Follows => Lineage::Follows,
        (_, Lineage::Parted) => Lineage::Parted,
        (Lineage::Parted, _) if is_sure => Lineage::Parted,
        _ => Lineage::Unknown,
    })
}

/// Whether the store of `later` is known to have passed through the root of `record` and its `image`.
pub fn leads_to((record, image): (&Record, &Image), later: &Image) -> bool {
    let has_landmark = |(it, _)| later.lineage_by(it) == Lineage::Follows;
    image.leads_to(later)
        && (record.head == later.head() || record.landmark.is_none_or(has_landmark))
}
