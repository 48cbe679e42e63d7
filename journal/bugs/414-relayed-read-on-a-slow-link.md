# 414. Another copy's answer to a large read died on a slow link

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** A `Get` of 2 MB met damage, and the node asked another copy. At 1 and 2 Mbit/s it failed after 4 s with "another copy did not
answer". At 4 Mbit/s it passed, and a `Dump` passed at all three.

**Cause.** A connection sends a ping after a second with no whole frame, and a frame had up to 256 KiB. The ping's answer then waited behind the data,
and timed out.

**Fix.** Such a read goes on a peer's connection, which asks for frames of 16 KiB, as in 413.

**Test.** The script. Without the fix all three of its tries failed, in two runs of two.

Script in CI: stuck/relayed-read-dies-on-a-slow-link

**What failed.** The script at first raced with the repair, which began before the leader had missed the third node.

**Cost.** Not measured. From reading, the same fault remains under about 16 kB/s, or if a link that is seconds behind stops for a second. The error says to try again.
