# 997. Move back says already there

Status: open
Found by: the tester of the record

**Promises:** P121, P122 (and the command's exit status, P351).

**Trigger:** plain use. `cluster move --group G --to 1` is under way (the command was interrupted). The operator thinks better of it, and runs `cluster move --group G --to 0`.

**Seen (3 of 3):** exit 0 with `already_there`, and no word of the move. The group ends in partition 1. **Control** (first move has ended): it ends in 0.

**Cause:** `Pool::begin` (groups/src/opening.rs) returns `None` if the target serves the positions, before it looks for rival moves. By reading, the same holds while the controller moves it away. Compare the fixed `reversed-replace-says-done`.

Expected to fail: wrong/move-back-says-already-there
