# 1017. `dump --dir --groups` exits 0 without letters that arrive while it waits (904 by another way)

Status: open
Found by: the tester of the fixes of letters

**Promise.** groups.md: "No dump has waiting letters, so a dump of their sender fails. Stop the writes, and dump senders before their receivers."

**Trigger.** Plain use, no fault. Sender and receiver share a partition, the writes have stopped, and the last letters are in the queue.

**Seen.** Exit 0, nothing on stderr, and the dump has 99,787 of 100,000 coins. Counts are in the results file.

**Cause.** `Dump::of_directory` (cli/src/groups/dump.rs) waits up to 2 s on newer snapshots (`now`), and then prints the first one (`groups`), where receivers in the same directory lack those letters.

Expected to fail: lose/directory-dump-drops-letters-that-arrive-meanwhile
