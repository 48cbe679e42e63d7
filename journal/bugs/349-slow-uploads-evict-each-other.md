# 349. Five slow uploads evicted each other, and none arrived

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** Five clients each sent a commit of 32 MB that needed 36 s. After 150 s none was saved.

**Cause.** One slow message may stay while others wait, but only for 30 s. Those that were evicted came again at once, so someone always waited.

**Fix.** That one may stay for 30 s and a second more for each 16 KiB that has come, which is the slowest link that the Python client allows for.

**Test.** `one_slow_message_may_take_as_long_as_it_needs_while_others_wait` kept none of three without the fix. In the tester's script the first commit is saved after 35 s.

**Cost.** One slow sender can hold a third of the room for up to about 43 minutes, and other slow ones wait their turn.
