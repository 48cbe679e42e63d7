# Cases that the fixes may not reach

These come from a reading of every entry that is marked fixed, at `1f58a49`. Each is a case that its entry admits, and that the manual does not state. They have no
test, and nearly all were never run, so they are leads and not confirmed bugs. Brackets hold a consequence that was inferred. The worst come first.

## With this release alone

| Bug | Kind | What may be left |
|---|---|---|
| 320 | Loss, wrong answer | If `map` and `map.spare` both have wrong bytes, the map counts as empty [so a superseded node serves old data and what it saves is lost, until it is told again]. |
| 187 | Loss | Clones of one running machine's snapshot share a boot id, so without a time service they are not covered [and a peer's uptime can expire new keys]. |
| 287 | Loss (a backup) | A network file system may not keep two machines' `--full` backups apart [so one that runs out of room removes the packs of the other, which exits 0]. |
| 324 | Loss | A new partition that serves, and loses all its disks before it reaches another node, leaves no trace [so a rerun of `init` founds it empty, in silence]. |
| 334, 409, 115 | Loss, wrong answer | A lone store's backup made with a damaged or unreadable `label` names no partition, so nothing stops its restore from seeding the wrong one; nor can another cluster's unlabelled store be told once the lost partition's nodes are gone. |
| 339 | Loss (backups) | A clone that seeds a partition passes for the place's owner if its 12-bit mark collides (1 in 4,095 for each), or the origin is of 0.2.0 and has none. |
| 437 | Wrong answer | A failed rule or `append` can still run behind a later commit after a crash, on old nodes or beyond the bounds of 137's listings. |
| 34 | Wrong answer | On a disk with no room for `runs`, a run may go unlisted [so a paused observer can miss a swap, and say fresh]. |
| 103 | Loss (unclear) | A log that the open reported as damaged is exempt from the check for shortening [so commits into it may be called saved, and be unreadable]. |
| 382, 423 | Stall | A staying voter's disk that hangs between its trial write and a demotion, or just after, stops commits [for as long as it hangs]. |
| 93 | Stall | A child made by a bare `clone` runs no fork handler [so it keeps a dead writer's lock]. |
| 291, 294 | Stall | If no node that knows of a replacement answers within a second, a returning member is believed [and closes an unrelated store at the old address, or gives a spare its former seat]. |
| 78 | Security (erasure) | After a crash, the segment with the unreturned commit stays until a commit returns [so its values outlast `--history`]. |
| 21 | Loss (backups) | The schedule never reads back packs that hold only history, so only `backup check` finds their damage. |
| 233 | Wrong answer | `verify` does not name a lost segment of history after one that a pinned manifest needs, until the pin ends. |
| 332 | Wrong answer | After a clock was up to two minutes ahead, `SeqAt` and `restore --at` can stay early beyond the moment that the clock passes those dates. |
| 162 | Wrong answer | A power loss just after damage is found can lose the note of it, and `status` is clean while a restart checks again. |
| 290, 393 | Wrong answer | `dump --dir` after a crash, or a lone store's dump with wrong bytes in shard 0's log, can give ages that are too low, which delays expiry. |
| 409 | Wrong answer | An open that cannot read its last record takes the feed's last date from the manifest [so dates may go back]. |
| 84 | Wrong answer | The alert for a partition whose nodes came back empty ends after a day. |

## With nodes, tools or data of an earlier release

| Bug | Kind | What may be left |
|---|---|---|
| 319 | Loss (possible) | A candidate of 0.2.0 counts a hung disk's unwritten vote as any untrusted one [which is the rule under which the entry's model found one term led twice]. |
| 276 | Loss | A node of 0.2.0 drops a plan's seed `seq`, so its plans are finished unchecked [and a rerun can start a restored partition empty]. |
| 15 | Loss | Backdate ranges that an earlier release stored stay as wide as they were [so new keys in them can still expire early after the upgrade]. |
| 327 | Loss | Under a leader of 0.2.0, `replace NEW OLD` passes if the first does not answer and the members have changed before [and the manual then has a member's directory deleted]. |
| 14, 240 | Loss | A node of 0.2.0 believes even a new client's date [so a clock that is ahead makes `seq_at` late, and an expiry by it deletes new keys]. |
| 101 | Loss | Among nodes of 0.2.0, another cluster that has taken two addresses of one stale placement passes the client's check [and gets its commits]. |
| 100 | Wrong answer | Feeds from nodes of 0.2.0 are not checked for lost batches [so a Python process that forks can still skip commits]. |
| 32 | Wrong answer | Nodes of 0.2.0 do not send `rolled_back` [so a client can forget a rollback, and read old values]. |
| 141 | Stall | A source of 0.2.0 still sends an image as one message [so one over 256 MiB can never be fetched]. |
| 48 | Stall | A follower of 0.2.0 is taken to have room [so full disks can still cost the partition its leader]. |
| 38 | Loss (history) | A directory that 0.2.0 last served has no `history` file [so a writing `--dir` command cuts its history to the default]. |
| 35 | Wrong answer | In a time namespace, a node and its observers must be of one release [or freshness is misjudged]. |
| 117 | Wrong answer | A node of 0.2.0 ignores the new field for the shard count [so a new partition can still get 4,096]. |
| 136 | Wrong answer | In the example, a send that is repeated across the change of key layout is saved twice. |
| 133 | Wrong answer | `verify` calls a store damaged that an earlier release left with an unmarked gap, until this release has opened it. |
