# 281. A tunnel whose address is a member's name was refused for good

Status: fixed
Found by: the tester of the clients' later fixes, by reading

**How it showed.** In a test, the given address was one member's name and led to another, the leader. Neither client would use it. The fix of 152
caused it.

**Cause.** Any member's name that another node answered counted as down.

**Fix.** A given address is still dialled again, and its answer is now used. `status` and a purge do not take it for that member.

**Test.** `a_tunnel_may_have_the_name_of_another_member` and its Python twin failed without the fix. There is no script.

**Cost.** Through such a tunnel, a Rust client makes a new connection each second.
