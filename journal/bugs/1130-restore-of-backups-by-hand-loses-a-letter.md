# 1130. A restore from backups by hand loses a letter in silence

Status: open
Found by: the fixer of 905

**Cause.** With no schedule, a sender lets go of a letter after some minutes. [No wait saves it](../limits.md#a-letter-after-a-backup-by-hand).

**To try.** The reader of that proof saw that a refusal could end the silence: a recreation from a backup that is older than its senders keep letters could need `--accept-data-loss`.

Expected to fail: lose/restore-of-backups-by-hand-loses-a-letter
