# 165. A `replace` whose entry was lost could not be run again

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** The second run refused the new node as holding a store.

**Cause.** The old leader had seated it, and the command took only a node with no seat.

**Fix.** It uses the id of a node that is seated in this partition and generation, and does not vote. The leader refuses the id of
one that has left.

**Test.** It needs a leader that is cut off, and fails on 5e87bd0. Script in CI: promise/interrupted-replace-cannot-be-rerun

**Cost.** None.
