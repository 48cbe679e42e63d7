# 454. A second load of the same dump changed the root

Status: partly fixed
Found by: the tester who checked the record against every promise
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** `dump-load` failed in the full check from outside, whose rule is that a second load changes nothing. The rerun printed `loaded: 0`, and yet every key had a
new version. Keys and values were the same. Release 0.2.0 leaves equal keys alone.

**Cause.** The fix for 370 put every equal key again, since nothing at the destination showed that the source had not renewed it.

**Fix.** Each chunk of a load ends with a *seal*: a commit whose identity is a hash of the dump's store and clock, and of the chunk's keys, ages and new versions. A rerun that finds
all of a chunk's keys equal makes the same hash from the versions that it found, and sends an empty commit under it. That is invalid only if the seal was saved, and the chunk is then skipped.
No age is taken for an upper bound, so 370 stays fixed. Only the command changes, and no format or protocol.

**Test.** `the_same_dump_loaded_again_later_changes_nothing` asks for the same root again. `a_rerun_skips_only_versions_that_the_same_dump_has_made` also has a later dump, and an older key
in the place of a sealed one. Both fail without the fix. `promise/second-load-changes-the-root` exits 0, and so does the script of 370, five times of five. `dump-load` passes unchanged.

**What failed.** Three other places for the mark were weighed, and not built. One in the commits themselves can be read back only from history, which a large load outruns. One beside the ages needs
a new field in dumps. One on the loading machine cannot tell two copies of a store apart.

**What is left.** A dump without ages, one of 0.2.0, and lines with no first line name no dump. The same bytes may come from a source that has written the keys again, as when a store is built anew
each night, so their keys must count as renewed: that is 278, and [a limit](../testing/limits.md#a-second-load-of-a-dump-that-has-no-date). A chunk that a load did not finish, or in which some key has been written or has gone since, has no seal for its versions. Nor has one whose seal the store has forgotten, which takes
over 114,000 later named clients.

**Cost.** One more commit for each 64 MiB of a load, which writes to shard 0, shows in feeds, and takes a place among the store's named clients and its 65,536 loads. Not timed.

Known issue: A rerun of `load` writes equal keys again if the dump has no ages or no first line, or is of 0.2.0, and in any 64 MiB of it that an earlier run did not finish or in which a key has changed since. That changes their versions and the root, shows in feeds, and needs space. Dump with `--ages`, and keep the first line.

Expected to fail: crates/cli/tests/cli/moving.rs::a_second_load_of_a_dump_without_ages_changes_nothing
