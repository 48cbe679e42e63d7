# 1331. `cluster move` was refused for its own move

Status: fixed
Found by: `testing/upgrade calm`

**How it showed.** A drain handed the target's leadership over, so the command sent its request to another node. It failed with "is moving to partition 1: wait for that".

**Cause.** Both attempts ran at once. Each looked for the same move only at its first step, and took one that it met later for a rival. The booking was then refused, or cancelled as it opened.

**Fix.** In both places the request is asked again, and so finds that move and follows it. Commands of 0.5.0 do that too.

**Test.** `interrupted::a_repeated_request_for_a_move_is_never_refused_for_that_move` runs the second attempt before each call of the first.
A node of 0.5.0 still has the bug, so until the level has risen the upgrade's test runs the command once more after that message.

**Cost.** None.
