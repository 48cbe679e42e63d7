# 908. Backup by hand builds on damage

Status: fixed
Found by: the tester of stated limits

**How it showed.** After bytes of a pack went wrong, a new backup by hand exited 0 and could not be restored.

**Cause.** It reused chunks that nobody had read.

**Fix.** `backup` first reads all that it could reuse, and copies damaged packs again, unless given `--skip-read-back`.

**Test.** `a_backup_by_hand_copies_again_what_is_damaged` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `backup-by-hand-builds-on-damage.py`.

**Cost.** One read of the newest backup. Not measured.

**What failed, and what is left.** A schedule still takes up to `--backup-keep` to notice, and reads no history. The library's `backup` still trusts the bytes, and `backup_checked` does not.
