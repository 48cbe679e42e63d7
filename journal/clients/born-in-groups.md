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

Requiring `born` of a commit with conditions or `skip_unchanged` closes 901. The check comes after the look-up, so that a retry of what 0.4.0 saved keeps its receipt.

Such a commit is refused if a change of leader catches it unsaved. The client could move `born` during the first call, as it does for its own identities. But it cannot know that a call is the first:
another process may have taken the identity from the caller's record, and got a conflict.
