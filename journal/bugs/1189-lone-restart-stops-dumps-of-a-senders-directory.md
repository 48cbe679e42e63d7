# 1189. NEW with 1122's fix: a plain restart of a lone node stops `dump --dir` of other partitions for five minutes

Status: open
Found by: the tester of the fixes of identities

**Promise.** cli.md: a dump fails while letters "may not have arrived".
**Trigger.** Partition 0 keeps arrived letters to a group of partition 1, and to any other group. Lone partition 1 is stopped and started on its own disk.
**Seen.** `dump --dir P0 --groups` fails, naming the letter to the *other* group, which arrived long ago in P0 itself. 3 of 3. With `long` it ended after 297 s. The control holds, and so does cec19030.
**Cause.** `pool/recalled` puts every outbox of the store in doubt, but `deliver_again` makes due only those to the restarted node. The rest wait for the 300 s search.

Expected to fail: stuck/lone-restart-stops-dumps-of-a-senders-directory
