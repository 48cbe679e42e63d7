# 475. A Rust client's busy stream kept the role of a replaced certificate

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** A client that never paused was given the files of `read` in place of `write`. A minute later its commits were still saved.

**Cause.** The fix of 406 gave only new streams the new connection.

**Fix.** A connection knows which certificate it was dialled with. A stream of commits then sends no more, and moves once those in flight are answered, since
the new role may not be allowed to ask how they ended. Reads and feeds move at once.

**Test.** `streams_that_never_rest_give_up_the_role_of_a_replaced_certificate` gave up on its commits without the fix. It also checks that none is left in doubt.

**Cost.** Commits pause for a round trip and a handshake at a renewal. That was not measured. A dump or a compaction is one call, and ends with the role that it began with.
