# 486. The dump of a sound shard failed if each live copy had damage in another

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** One node was down, and the other two had a bad table in shards 1 and 2. `dump --shard 3` failed after its timeout. 0.2.0 has it too.

**Cause.** A copy refused a dump for damage in any shard.

**Fix.** It refuses only for a shard that the dump asks for.

**Test.** `damage::a_sound_shard_is_dumped_though_every_copy_has_damage_in_another` in `crates/server/tests/node` fails without the fix. `stuck/dump-of-a-sound-shard-fails` holds.

**Cost.** None.
