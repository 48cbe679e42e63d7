# 904. Dump drops waiting letters

Status: open
Found by: the tester of stated limits

**Promise:** P31, P109.

**Trigger:** groups are moved with `dump` and `load` while a letter waits, as for a receiver that is down or a backlog.

**Seen:** 3 of 3 from backups; 2 of 2 each with `dir` and `addr`. Every command exits 0, and 30 of 200 coins vanish. All three forms do log a warning.

**Control:** holds if the letter arrives first.

**Cause:** `of_cluster` and `look_for_letters` in crates/cli/src/groups/dump.rs only warn.

**The finder's proposal:** fail unless `--without-letters` is given, and mark such a dump's first line. Carrying letters is unsound by itself: one that was delivered and not yet deleted would apply twice, since dumps have no marks.

**Elsewhere:** by reading, `dump --dir --groups` does not even warn. lose/relay-drops-mail-after-a-move looks for the warning's text.

Expected to fail: lose/dump-drops-waiting-letters
