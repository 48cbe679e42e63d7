# 918. `salvage` drops sound commits after read errors

Status: fixed
Found by: the tester of the store

**How it showed.** A commit segment gave EIO during `salvage --accept-data-loss`, and later read well. The command exited 0, and kept 0 of 20 saved commits.

**Cause.** It took every kind of damage for the log's end, even a read error, which may pass.

**Fix.** Each of its reads of the commit log now refuses on a read error. A segment that stays unreadable needs a way out, so `--drop-unreadable` accepts that risk by name.
Advising a copy of the directory was the first idea, but that needs a second disk of the same size.

**Test.** `unreadable::a_salvage_drops_nothing_for_read_errors_wherever_they_start`, and `lose/salvage-drops-sound-commits-after-read-errors`.

**Cost.** Salvaging past a bad sector or inode takes one more flag.
