# 290. After a crash, a dump gave age 0 for old keys, and `load` then let a renewed key expire early

Status: fixed
Found by: the tester of the clients

**How it showed.** A destination was killed just after a load, and took no commit once it was back. Its dump gave `age_s` 0 for a key of 23 s. So a second `load` did not renew
the key, and a rule of 30 s deleted it 7 s after its last write.

**Cause.** A snapshot took its ages from the manifest, and no checkpoint covers inherited commits until a commit returns their root. Retention goes by the open store's
ages, which have run on since the fix of bug 168.

**Fix.** A snapshot that is made for the open store takes that store's ages. That covers a node's dumps and `load --dir`, so `load` sees the ages that retention uses.
Another process can still read only the manifest, so `dump --dir` may give too low an age. That only delays an expiry.

**Test.** `unreturned::a_nodes_own_snapshot_has_the_ages_that_no_checkpoint_has` got 0 for a minute without the fix. `wrong/crash-freezes-dumped-ages` holds.

**Cost.** None.
