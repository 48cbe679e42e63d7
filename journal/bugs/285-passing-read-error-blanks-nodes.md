# 285. A passing read error at the start left every node blank

Status: fixed
Found by: the tester of the core

**How it showed.** All three nodes started while their disks gave EIO for 2 s. They then waited for one another's calls, and said that they were blank.

**Cause.** Since the fix of 54, an unreadable `member` file counts as a damaged one, and it was never read again.

**Fix.** A node without its seat reads that file again each second. If its map cannot be read either, it exits, as 5e87bd0 did (320).

**Test.** `fleet::seats::nodes_take_their_seats_once_their_member_files_can_be_read_again`: without the fix the cluster never became healthy. The
reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
