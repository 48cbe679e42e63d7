# 946. Old key reads backups made after a rekey

Status: fixed
Found by: the tester of stated limits

**How it showed.** With a mirror's old copy of `keys/`, the replaced key restored a value that was saved after the change.

**Cause.** `rekey` wrapped the place's one key again.

**Fix.** Each `rekey` draws a new key for what follows, and keeps the earlier ones beside it. It creates `keys/Na`, which only one can, so two at once lose no key. A reader tries the newest first, and reads the keys again if it meets a later one.

**Test.** `the_old_key_opens_no_later_backup_even_with_the_objects_that_it_opened`.

**Cost.** Two small objects for each change, and one failed check of an old chunk's tag for each later key. Not timed. Release 0.4.0 says of a rekeyed place that no key opens it.

**Not chosen.** To name the key in each chunk would change every pack's format. To overwrite only `keys/a` and `keys/b` would let one of two changes drop a key that a backup had used.

**What is left.** A backup that began before the change ends under the earlier key.
