# 1130. A restore from backups by hand loses a letter in silence

Status: fixed
Found by: the fixer of 905

**How it showed.** A partition was backed up by hand. A letter arrived, its sender let go of it, and the partition was recreated from that backup. The command exited 0, and the letter never came.

**Cause.** With no schedule, a sender lets go of a letter after some minutes. [No wait saves it](../testing/limits.md#a-letter-after-a-backup-by-hand), and nothing remembered that it had gone.

**Fix.** Before a store deletes letters, it records the `seq` of their receivers' partition by which they had come. A recreation, `cluster restore` and `cluster init` need `--accept-data-loss` to start that partition below it.
A retired partition leaves its records to the others.

**Not chosen.** Going by the backup's age: a purge lets letters go at once, and most old backups lose none. Checking in the reconcile: the command would have exited 0 by then, and the old nodes be gone.

**Test.** `a_recreation_is_refused_only_behind_letters_that_their_sender_has_let_go_of`.

**Cost.** At most a commit a minute for each pair of partitions with letters, and one for each batch of a purge. With no schedule, a recreation needs the flag too while another partition has no leader.
