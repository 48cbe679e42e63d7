# Where a caller's identity may run, and who may refuse it

A group took no `born` from its caller, so a repeat could run after a restart (901, 903). And any store could refuse an identity for want of a receipt (925, 934).
The options were compared on paper.

| `born` in a group | Trouble |
|---|---|
| The fence alone | A group that leaves and returns meets the same fence, and has lost its verdicts |
| Fence XOR tenure | The fence can rise by one, so a value can return |
| The sum, in `born`, with a flag | 0.4.0 would ignore the flag, look under another name, and refuse a saved commit |
| The sum, in a field of its own | Chosen. Both only rise under one leader. 0.4.0 takes it for an identity with no `born`, and finds the same receipts |

| Naming the store | Trouble |
|---|---|
| A suffix that the client strips from the name | A client that does not strip it would apply a plain commit twice |
| Bits of the fence | Fewer random bits, and it leads to no partition |
| A field, `home`, that only clients read | Chosen. A caller must keep it |

Requiring `born` of a commit with conditions or `skip_unchanged` would close 901. That was built, as a check after the look-up so that a saved retry keeps its receipt. It is not in force:
`testing/promises`, `testing/tenants`, the rig's witness and `python/tests/test_order.py` send such commits with no `born`, and must be ported first.
