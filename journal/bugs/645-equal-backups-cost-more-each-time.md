# 645. Each of many equal backups cost more than the last

Status: fixed
Found by: a tester

**How it showed.** With one message for each of 4,096 shards between backups, the 48th copied more than a full one.

**Cause.** Each backup added a chunk to every log, and wrote the list of all of them again. It also listed every pack of the place twice, though most serve only earlier backups.

**Fix.** A log's last chunks are joined to the new one while they are no larger than it, and under 16 KiB. The 48th then copied 1.9 MB, and a full one 3.2. Without the limit, large logs would be copied
several times for a list that costs them nothing. A backup now keeps only the packs that it needs from a listing, though a bucket still sends all their names.

A prune still left 56 MB, since a small page of clients kept each earlier backup's pack. So a chunk is copied again once under a sixteenth of its pack is in use.

**What is left.** A backup writes the list of all tables again if every shard has changed. At 2 TB that is an estimated 60 MB, beside some 30 GB of changes in a period.

**Test.** `equal_changes_cost_about_the_same_however_many_backups_came_before` and `a_few_live_bytes_do_not_keep_a_large_pack`.
