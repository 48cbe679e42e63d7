# 79. Bytes of a torn commit could stay in a shard's log

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With the storms' exception for unread bytes turned off, about 1 in 40 found the tag of a commit that does not exist.

**Cause.** A rollback cut logs back only in the cache, or failed to and forgot it. Later parts were then written in the same place, or under
the same name, and a power loss showed the old bytes there, where recovery does not look.

**Fix.** `log/shard/cuts.rs` remembers each cut until it is durable, and tries a failed one again. It settles them before a manifest is published,
and before a removed log's name is used again. A bit of the watermark's length tells the next open, which then syncs the logs before it appends.
Mending the unsynced stretches at every unclean open, as was proposed, would have made each restart read them all.

**Test.** `Rig::recover` has lost its exception, so every sweep and storm requires no trace again. 15,000 storms passed. The manual's exception is gone.

**Cost.** After a rollback, one sync of a directory if the next batch reuses a name. An open after a kill that came between a rollback and the next
checkpoint syncs every log.
