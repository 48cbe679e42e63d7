# 935. A pool's observer shows a root that no caller has

Status: fixed
Found by: the tester of stated limits

**How it showed.** The only client's last root had seq 4. After an expiry or a letter, the observer showed seq 5 as fresh.

**Cause.** The pool's own commits used `commit_async`, whose completion counts as a return.

**Fix.** They use `Store::commit_own`, which returns no root. So do a move's `take_over`, and the catalogue's lists of voters. That needed the fix of bug 1003, since handed-over receipts had waited for a returned root.

**Test.** `copying::an_observer_does_not_show_the_root_of_a_letter_s_delivery`, and `wrong/pools-observer-shows-an-unreturned-root`, also with `letter`.

**Cost.** After a letter, a move or its founding, a quiet partition's observers are stale until a client commits there. `backup --dir` and `dump --dir` then refuse, and name an empty commit. Seven tests and three scripts now send one.
Scheduled backups and reads with `--addr` are unchanged. To let those tools ask for the root through a lock was weighed, but other observers would then again show a root that no client has.
