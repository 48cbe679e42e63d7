# 392. A superseded node served again if its map was wrong and the spare unreadable

Status: fixed
Found by: the tester of the core

**How it showed.** The old node of a recreated partition started with a flipped bit in `map`, while `map.spare` gave EIO. It served old data, and what it saved was lost.

**Cause.** The spare's error was dropped, so the map counted as empty.

**Fix.** Either copy that cannot be read fails the start, unless the other is whole.

**Test.** The last step of `a_copy_whose_reads_fail_needs_its_spare` in `crates/server` fails without the fix. The tester's script holds.

**Cost.** A node with one wrong copy and one unreadable one exits until the second can be read, or is removed.
