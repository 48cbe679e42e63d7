# 1829. Commits with an `id` make all of a gateway's callers take turns

Status: fixed
Found by: the tester of the clients

**Trigger.** Plain use. 48 callers each send an `append` and an `add` under an `id` of their own, to different groups. Syncs take 20 ms. One more caller uses a key.

**How it showed.** 2 of 2. All together saved about 250 commits in 10 s, one at a time. The keyed caller's median wait was 2.3 s. Control, all with keys: 6,700 commits, and 0.07 s.

**Cause.** `traceless` in `Commits::may_send` (`crates/client/src/commits/mod.rs`) holds the partition's whole stream until another name's `add` is answered. That keeps one caller's order. The gateway's callers have none among them.

**Fix.** A gateway sends commits with an `id` as independent ones. The script saves 6,275 commits, against 6,098 in its control. `apply` still keeps its lines' order across names, which is its promise.

**Test.** `order::strangers_commits_under_names_of_their_own_do_not_wait_for_each_others_answers`. Its script holds, with its control.

**Cost.** A lock for each such commit.
