# 1122. After a lone receiver's rollback, kept letters stay away, and dumps drop them (1093 by another way)

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** A lone receiver started on an earlier copy of its directory. 20 s later its letter had not come again, and dumps of both sides exited 0 without it.

**Cause.** There is no revival, so nothing told the sender. It looked again only every 300 s.

**Fix.** At each start a lone node asks the senders of all positions to deliver again what it lacks. A partition with letters for it first records that its arrivals are in doubt, which `dump --dir` sees.
Until all have answered, the node's groups serve, but are not dumped through it or erased.

**Not chosen.** A record in the catalogue: a sender's directory would not show it. Serving only once all have answered: one partition's outage would stop another's groups.
A record in every store: each restart would make all quiet observers stale.

**Test.** `a_lone_receiver_on_an_old_disk_is_dumped_only_once_its_letters_have_come_again`.

**Cost.** Each start has every partition search its outboxes, and commit once for each that keeps letters. While another partition is down, a restarted lone node's groups are dumped only with `--without-letters`.

**What is left.** A dump of the old copy itself is [a limit](../testing/limits.md#a-dump-of-an-older-copy-of-a-receivers-directory).
