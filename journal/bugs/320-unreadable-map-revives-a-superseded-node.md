# 320. A passing read error of the map revived a superseded node

Status: fixed
Found by: the tester of the core

**How it showed.** The old node of a recreated partition started while both copies of its map gave EIO. It served old data, and what it saved was lost.

**Cause.** Since the fix of 54, an unreadable map counted as a damaged one, and so as empty.

**Fix.** It is an error again, unless the spare copy is whole.

**Test.** `a_copy_whose_reads_fail_needs_its_spare` in `crates/server`: without the fix the map opened empty. The reproduction holds.

**What failed.** Nothing was tried before this. Two copies with wrong bytes still counted as empty (459).

**Cost.** A node with a bad sector under both copies exits until they are removed.
