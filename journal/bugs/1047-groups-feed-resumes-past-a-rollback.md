# 1047. A feed of groups resumes past a rollback (the rest of 930)

Status: open
Found by: the tester of the last record

**Promise.** clients.md:49: a rollback shows "also to a cursor that a feed or `shardroot dump` gave". Only the journal's Cost says that a feed of groups has no line. The manual and the known issues do not, and 930 is marked fixed.
**Trigger.** A lone pooled node (with a catalogue) starts on an older copy of its directory, and new commits take the lost seqs.
**Seen.** 3 of 3: `watch --group --from CURSOR` skips 5 of 8 saved commits, with no error. Control (no new commits) is refused, 3 of 3. Also once: with `--no-follow` even the control exits 0, though its cursor is ahead of the store.
**Cause.** A pool's cursor keeps only `(Site, seq)`: `parse_site` drops the line, and `groups/feed.rs::follow` uses `Cursor::at`.

Expected to fail: wrong/groups-feed-resumes-past-a-rollback
