# 929. Client misses an overtaken rollback

Status: fixed
Found by: the tester of stated limits

**How it showed.** A lone node started on a snapshot, and another caller committed first. A client's condition on a version then passed for another commit's value.

**Cause.** A request named only the highest `seq` that its client had seen.

**Fix.** Each batch of outcomes or answers names the store's `seq` and its *line*, which backups already used. The client sends the highest back, and a store that did not pass through it refuses.
A node's description is no source of these, since nothing checks the node first.

**What was not built.** Roots are in every answer already, but a store can check one only while its history lasts.

**Test.** `fleet::faults::a_rollback_that_later_commits_have_overtaken_fails_clients_and_cursors`.

**Cost.** About 15 bytes in each batch, both ways. A caller with only unary calls gets no line.
