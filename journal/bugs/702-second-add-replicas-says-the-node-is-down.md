# 702. One of two `add-replicas` that begin together says that the grown node is down

Status: fixed
Found by: a tester of the fix of 500

**How it shows.** Both runs find the node in no cluster. One ends well. The other waits out its timeout, says that "another node answers there", and offers `--abandon`. Nothing is lost, and a third run passes.

**Cause.** Each draws a cluster of its own. The loser passes over its refusal, since the node names the members that it asked for, and then waits for them under its own draw.

**Fix.** A run that passes over a refusal reads the node's map again.

**Test.** `wrong/second-add-replicas-says-the-node-is-down`
