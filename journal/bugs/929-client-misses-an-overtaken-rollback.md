# 929. Client misses an overtaken rollback

Status: open
Found by: the tester of stated limits

**Promise:** P327, P62.

**Trigger:** a lone node starts on a snapshot of its disk. Another caller commits before this client's next look, as on any busy node.

**Seen:** 3 of 3. The client gets no error. Its condition on a version passes for another commit's value, which it replaces.

**Control:** with no other commit, the client is refused.

**Cause:** the request's `Header` has only `seen_seq`.

**The finder's proposal:** name the run that gave that `seq` too. The store lists each run's first `seq` in that run's first record, and refuses a `seq` beyond the run's end, or a run that it never had. An open writes nothing. It changes the protocol, and the list is bounded.

**Elsewhere:** feed cursors, as in K7.

Expected to fail: wrong/client-misses-an-overtaken-rollback
