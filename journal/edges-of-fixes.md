# Cases that the fixes may not reach

These come from a reading of every entry that is marked fixed, at `1f58a49`. Each is a case that its entry admits, and that the manual does not state. They have no
test, and nearly all were never run, so they are leads and not confirmed bugs. Brackets hold a consequence that was inferred. The worst come first.

## With this release alone

| Bug | Kind | What may be left |
|---|---|---|
| 187 | Loss | Clones of one running machine's snapshot share a boot id, so without a time service they are not covered [and a peer's uptime can expire new keys]. |
| 437 | Wrong answer | A failed rule or `append` can still run behind a later commit after a crash, on old nodes or beyond the bounds of 137's listings. |
| 34 | Wrong answer | On a disk with no room for `runs`, a run may go unlisted [so a paused observer can miss a swap, and say fresh]. |
| 103 | Loss (unclear) | A log that the open reported as damaged is exempt from the check for shortening [so commits into it may be called saved, and be unreadable]. |
| 93 | Stall | A child made by a bare `clone` runs no fork handler [so it keeps a dead writer's lock]. |
| 78 | Security (erasure) | After a crash, the segment with the unreturned commit stays until a commit returns [so its values outlast `--history`]. |
| 233 | Wrong answer | `verify` does not name a lost segment of history after one that a pinned manifest needs, until the pin ends. |
| 332 | Wrong answer | After a clock was up to two minutes ahead, `SeqAt` and `restore --at` can stay early beyond the moment that the clock passes those dates. |
| 162 | Wrong answer | A power loss just after damage is found can lose the note of it, and `status` is clean while a restart checks again. |
| 290, 393 | Wrong answer | `dump --dir` after a crash, or a lone store's dump with wrong bytes in shard 0's log, can give ages that are too low, which delays expiry. |
| 409 | Wrong answer | An open that cannot read its last record takes the feed's last date from the manifest [so dates may go back]. |

## With nodes, tools or data of an earlier release

| Bug | Kind | What may be left |
|---|---|---|
| 15 | Loss | Backdate ranges that an earlier release stored stay as wide as they were [so new keys in them can still expire early after the upgrade]. |
| 14, 240 | Loss | A node of 0.2.0 believes even a new client's date [so a clock that is ahead makes `seq_at` late, and an expiry by it deletes new keys]. |
| 101 | Loss | Among nodes of 0.2.0, another cluster that has taken two addresses of one stale placement passes the client's check [and gets its commits]. |
| 100 | Wrong answer | Feeds from nodes of 0.2.0 are not checked for lost batches [so a Python process that forks can still skip commits]. |
| 32 | Wrong answer | Nodes of 0.2.0 do not send `rolled_back` [so a client can forget a rollback, and read old values]. |
| 38 | Loss (history) | A directory that 0.2.0 last served has no `history` file [so a writing `--dir` command cuts its history to the default]. |
| 35 | Wrong answer | In a time namespace, a node and its observers must be of one release [or freshness is misjudged]. |
| 136 | Wrong answer | In the example, a send that is repeated across the change of key layout is saved twice. |
| 133 | Wrong answer | `verify` calls a store damaged that an earlier release left with an unmarked gap, until this release has opened it. |
