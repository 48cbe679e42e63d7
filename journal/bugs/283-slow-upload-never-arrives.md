# 283. A node never took a commit that needed over 30 s to arrive

Status: fixed
Found by: the fixer of 256, by reading

**How it showed.** It ended as "the request stopped arriving" while it still came. With the caller's identity, it would have held up its client's
later commits for good.

**Cause.** A message had 30 s in all, even with no other waiting for its room.

**Fix.** It has 30 s of silence. The limit on its whole time holds only while others wait.

**Test.** `a_slow_message_keeps_its_room_while_it_comes_and_no_other_waits` got that error without the fix. There is no script.

**Cost.** A slow sender holds its room, within the node's 136 MiB, for longer.
