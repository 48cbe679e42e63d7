# 932. Durable backup has an unsaved commit

Status: open
Found by: the tester of stated limits

**Promise:** P4, P81.

**Trigger:** a leader crashes with an entry that no follower got. The operator runs `backup --durable`, which the command itself suggests for a crashed node.

**Seen:** 3 of 3. It exits 0. The restore has a value that the partition never saved.

**Control:** holds without that commit.

**Cause:** crates/cli/src/commands/backup.rs uses `Snapshot::durable`, which takes a replica's whole log.

**The finder's proposal:** refuse a replica whose log runs past what it knows to be saved, unless `--in-flight keep` or `drop` is given. Dropping that tail unasked could leave out saved commits.

**Elsewhere:** seeding a partition from a crashed replica's directory.

Expected to fail: wrong/durable-backup-has-an-unsaved-commit
