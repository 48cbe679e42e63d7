# 1748. After a restore, an append got a lost message's key

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A chat was imported with its own ids, and got a message. The pool was restored from before the import, which was run again. The next message got the lost one's key.

**Cause.** A revival raises only the numbers that its copy knows.

**Fix.** Once a pool's `seq`s have leapt, an append that follows an imported number skips a 4,096th of the `seq`. [The entry on it](../commits/imports-after-a-revival.md) has the options.

**Test.** `importer::an_import_that_is_made_again_after_each_revival_gets_no_lost_number`. The storms' check that each number is the next now expects that one skip, exactly. The script holds.

**Cost.** In such a pool, each append to an imported prefix has one more look-up, and logs a marker of about 70 bytes. Other appends pay nothing.
