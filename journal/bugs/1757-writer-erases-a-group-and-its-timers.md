# 1757. A certificate that could only write erased a group

Status: fixed
Found by: the tester of timers and holds

**How it showed.** `erase` denied a bot. The bot sent that command's commit by itself, and the group's keys and timers were gone.

**Cause.** The role was checked by the call's name, and a commit needs only `write`.

**Fix.** `Who::commits`, through which a node's two entrances and a gateway pass every commit, denies an erasure to all but an admin that is not limited to groups. A single call gets `PERMISSION_DENIED`. On a stream only that commit fails, as invalid.

**Test.** `the_commit_of_an_erasure_needs_the_admin_role` in `crates/server/tests/node/tls.rs`.

**Cost.** A program that replays a feed's erasures needs the admin role, or must delete lane by lane.
