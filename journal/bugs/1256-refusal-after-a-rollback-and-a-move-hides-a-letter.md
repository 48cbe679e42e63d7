# 1256. 1185's fix lacks its half for moves: nothing writes `s/lone`

Status: fixed
Found by: the tester of the fixes of identities and numbers

**Promise.** A refused commit had no effect. clients.md: a bare identity is *unknown* "in any [partition] that its ranges go on to".

**Trigger.** Letters arrive. Their lone node starts on an older disk, and the group moves to a partition that was never lone. The commits are repeated, bare or with `born` 0 or 1.

**Seen.** Three of the four repeats are `refused`, in 2 of 2 runs on 3239b04d. **The fix's own script fails with its argument `moved`.** The control holds. Not a regression: fd5f8b51 refuses all four. But the journal and the manual call it fixed.

**Cause.** `records::LONE` is declared, and read into `took_from_lone`, but no code writes it, also on f4329cb4. a26fb687 has no change to `mover.rs`, so a rebase may have dropped it. `Mover::take` should record it. Have CI run `moved`.

**Fix.** That half was not yet in the tested build. A move now records at its target that the range has been on a lone node.

**Test.** The script of 1185 with `moved`, which CI runs.

**Cost.** A move asks its source twice more. It was not timed.
