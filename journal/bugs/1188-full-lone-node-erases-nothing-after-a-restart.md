# 1188. A full lone node finishes no erasure and no dump after a restart (new with 1122)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** Letters to one group waited for room, and its lone node was restarted. `dump` and `erase` of another group then failed.

**Cause.** The node waited for its senders as a whole, so one letter that could not be delivered held up all of its groups.

**Fix.** Senders name the receivers that they still have letters for, and only those wait.

**Test.** Script in CI: stuck/full-lone-node-erases-nothing-after-a-restart

**Cost.** The group whose letters wait is still dumped only with `--without-letters`, until there is room. A sender cannot tell those that never came from those that were lost.
