# 1035. True members do not take over from a confirmed old disk

Status: fixed
Found by: a reading of the tests that were weakened

**How it showed.** In the simulation, a sole voter's old disk was confirmed by mistake. With a higher term it went on leading after the true members called. With their own term, they took its log for
theirs, and restarted again and again at its first entry that did not follow.

**Cause.** The catalogue replaced the skipped terms and the state of being disproved, and `confirm` has neither.

**Fix.** Within an epoch, voters never fall to one. So each hello says whether its log has one voter or has grown, and the grown one is the true one, whatever their terms.
The old disk restarts untrusted, and votes as any old disk does. The members disregard its commits. A leader compares its line, since one term may have both logs' entries.

**Test.** The four stories of a sole voter in `old_logs::confirmed`. Three are those of 0.3.0 again. `stuck/members-do-not-take-over-from-a-confirmed-old-disk` shows it on the real programs.

**Not chosen.** A new epoch at each `confirm` ends every client, also after a true one, and makes the old disk outrank the members. A random skip of terms fails once in so many times. A remembered state of being disproved is lost in a restart.

**Cost.** Up to 22 bytes in a hello. The old disk's last batch is overwritten if it had saved no other. One that was confirmed among emptied former members has several voters too,
so [neither side can tell](../testing/limits.md#two-logs-that-have-both-grown), and members that need its vote wait for an operator.
