# 1071. A forced recovery applies a letter twice in a healthy partition

Status: open
Found by: the tester of restores and recoveries

**Promise.** groups.md: each letter applies once. One plain `commit()`, one receipt, one debit, two credits.
**Trigger.** A leader that is cut off or paused logs a commit with a letter. The client's own retry saves it on the other two, which deliver it. Those are lost, and `force-recover` on the old leader brings its tail to life.
**Seen.** First in 2 runs of my storm (paused survivor, no nft), and then by the script.
**Cause (by reading).** The other face of open bug 1049. The tail has the same commit at a higher `seq`, under the same `revived`, so its id is above the receiver's mark. `post` gives no stamp to an identity with `born`, as it "never runs after a recovery". A fix of 1049 that gives the tail a mark of its own (by term) would make this one happen for every retried commit of the tail.

Expected to fail: wrong/recovery-delivers-a-letter-twice
