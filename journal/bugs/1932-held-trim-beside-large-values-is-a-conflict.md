# 1932. A held group's range delete is a conflict at 64 MiB, where the manual gives 1 GiB, if large values that stay lie between those that it ends

Status: fixed
Found by: a tester of the fixes

**How it shows.** 100 old texts are each followed by a newer value of 1 MB. A `delete_range` with `before_seq` covers 100 MB and ends 2 kB. It is a conflict: "makes the commit cover more than 67108864 bytes of values: split it". With no hold (`control`) it is saved. Nothing is lost.

**Cause.** The fix of 1884. A scout's stretch ended only after 32 keys that stay, whatever their size, and the order stage counted those against 64 MiB. It did the same for the first page, which it reads unaided.

**Fix.** A stretch ends at its first key that stays. It is joined to the next only over a small gap, and only until the gaps have 32 MiB together. The unaided read gives way to a scout after 1 MiB that stays.

**Test.** `small_deletes_of_held_groups_keep_it_there_whatever_they_preserve_or_pass` in `crates/cli/tests/cli/memory.rs`.

**Cost.** None was measured.
