# 51. The reserve was given up before any delete needed it

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A program that kept appending to a full disk took the reserve, and the first delete then failed.

**Cause.** Every look at a full disk gave the reserve up.

**Fix.** A look changes nothing, and the marks for deletes count the reserve as room. It goes only just before a write that needs
it: an admitted commit, a leader's entry, a checkpoint, work that frees space, or the repairs of an open.

**Test.** `full_disk::last_room::a_program_that_keeps_writing_does_not_get_the_reserve_before_a_delete_does`. On the old code the
delete met a full disk. The test on a real tmpfs no longer pauses the node while it fills the disk.
`stuck/steady-filler-takes-reserve` holds.

**Cost.** None measured. The reserve still went whole, until 1077.
