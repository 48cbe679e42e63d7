# 942. New partition backs up in plain text

Status: fixed
Found by: the tester of backups

**How it showed.** A partition with no key wrote plain packs to an encrypted destination.

**Cause.** Each place decided alone.

**Fix.** A partition makes no backup if its key differs from the others'. Give each node the same key before upgrading.

**Test.** `all_partitions_of_a_destination_have_one_key_or_none` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `new-partition-backs-up-in-plain-text.py`.

**Cost.** A few listings for each backup. Not measured.

**What failed, and what is left.** Two first backups at once can both pass. The marks in `encrypted/` stop the next. `cluster status --check` still passed six seconds into the script. `rekey` still skips a plain partition.
