# 325. A second `load` kept an old age if the rule was set afterward

Status: fixed
Found by: the tester of the clients

**How it showed.** As 278, but the destination got its rule after the move.

**Cause.** The first fix for 278 spared a store with no rule the writes. A rule also covers earlier keys.

**Fix.** An equal key with no age is always put again.

**Test.** That of 278, which sets no rule. The tester's script exits 0.

**Cost.** That of 278.
