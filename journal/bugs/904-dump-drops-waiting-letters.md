# 904. A dump drops waiting letters

Status: fixed
Found by: the tester of stated limits

**How it showed.** Groups were moved with `dump` and `load` while a letter waited. Every command exited with 0, and 30 of 200 coins vanished.

**Cause.** A dump has no letters, and only warned of them. `dump --dir --groups` did not even warn.

**Fix.** Each form gives letters a moment to arrive, and then fails, unless `--without-letters` accepts the loss. From backups it also requires that the receiver's backup has them.
To carry letters in the dump would apply one twice, since a dump has no marks.

**Test.** `every_dump_of_a_group_is_refused_while_its_letters_wait`.

**Cost.** A sender with a backlog needs the flag.
