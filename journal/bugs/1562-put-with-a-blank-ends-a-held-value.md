# 1562. A put whose key has a blank replaces a held value, and nothing preserves it

Status: fixed
Found by: a tester of legal holds

Written later, as [1560](1560-pools-feed-loses-a-held-timers-mark.md) was.

**How it showed.** A commit in a held group filled a key's blank with an appended number, and so wrote to a key that had a value. That value was lost.

**Cause.** An appended key is new, so a hold need not read it. Such keys were told by their prefix, which a put with a blank can share.

**Fix.** Writes are counted, so only the append itself is spared its read.

**Test.** `a_put_whose_key_has_a_blank_preserves_beside_an_append_or_an_add`, in the groups' simulation.
