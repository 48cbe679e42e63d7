# 713. A client never leaves a retired partition

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A client commits to a group, and is idle while its partition is retired. Every later commit and read of that group fails at once.

**Cause.** `Seeker::hear` fails the positions whose hint is a retired partition, and keeps those hints.

**Fix.** A retired partition counts as plain, and loses its hints. A commit that was never sent there is treated as `moved`.

**Test.** `stuck/client-never-leaves-a-retired-partition`
