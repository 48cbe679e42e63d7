# 237. After a restart, flushed logs kept their dead bytes, uncounted

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** A dump pinned logs as they were flushed, and ended while the node was down. The store then held 321 MiB with `--history 200MiB`.

**Cause.** The fixes of bugs 88 and 170. An open took every unpinned log to have been trimmed already.

**Fix.** It asks how much space the file takes, and punches only if that is more than it should.

**Test.** `history::logs_whose_pin_ended_while_the_store_was_closed_are_trimmed_once` in the simulator's `observer` suite: with the fix taken out, 17 commits
take 26.7 MB. Also `promise/restart-keeps-dead-log-bytes`.

**Cost.** None.
