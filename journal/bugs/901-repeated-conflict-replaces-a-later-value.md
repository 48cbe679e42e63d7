# 901. Repeated conflict replaces a later value

Status: open
Found by: the tester of stated limits

**Promise:** P181, P19, P21.

**Trigger:** a commit with the caller's own identity conflicts. One election or restart follows, and the caller repeats it, as the manual advises after its own crash. Default settings.

**Seen:** 3 of 3 in a group of three copies; 2 of 2 each with `plain`, `lone` and both. The repeat is saved over another caller's later value.

**Control:** holds with no kill.

**Cause:** the used number is only in memory (crates/store/src/pipeline/order/used.rs). `born` is optional, and crates/client/src/groups/router.rs refuses it for groups.

**The finder's proposal:** require `born` in own identities. For a group it names the tenure too; the router's `unpin` already reads such a form. Give callers a way to get one. It writes nothing. It breaks the API, and a first attempt just after an election needs a new number. Saving conflicts would break promise 4.

**Elsewhere:** `skip_unchanged`, and K15.

Expected to fail: lose/repeated-conflict-replaces-a-later-value
