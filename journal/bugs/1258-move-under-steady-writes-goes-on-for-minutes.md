# 1258. Not a regression (the rest of 1200): a move of 6 MB neither ends nor is cancelled in 150 s

Status: fixed
Found by: the tester of the fixes of moves and recoveries

**Promise.** P118. 1200: "A move now ends". It admits that one "can still take long". I did not show that this one never ends.

**Trigger.** The target syncs in 300 ms. Callers write 2 MB a second.

**Seen.** 3 of 3 on ee44c922, and 1 of 1 on fd5f8b51. `control` (a hundredth) ends in 32 s, 1 of 1.
Overwriting ten keys at that rate, my first control, fails too, 2 of 2. In a sampled run of that, the target had about all the data after 20 s.
`tables.py 5012 70 PORT pool`, which 1200 names, was still in its first move when I ended it at 155 to 200 s, 3 of 4. In one, the target had 240 MB.

**Cause.** Two, found by tracing the stages and then the rounds.

1. The rounds before the seal went in a circle. The mover seals once a round is neither smaller nor quicker than the last. Here they had 10 pages in 0.93 s and 7 pages in 1.22 s by turns: a long round left more for the next, and a larger commit happened to take one sync fewer. Each gained in one measure, for ever.
2. A pass took one page of 256 KiB for each commit at the target, whatever the rate allowed. What callers added meanwhile then had to be crossed by both passes.

**Fix.** After four rounds that did not gain in both measures, the next such counts as futile, so the move is sealed or cancelled. And where an empty commit takes over 128 ms, pages are up to eight times as large. A target that is slow by the byte keeps small ones.

**Wrong guesses.** Reading further in each page did not help. Larger pages alone brought the move to its rounds in 14 s, and it still had no end in 150 s.

**Test.** `rounds_that_are_longer_and_shorter_in_turn_end_in_a_seal` and `slow_syncs_do_not_keep_a_small_group_moving_for_minutes` in `testing/groups-sim`. `stuck/move-under-steady-writes-goes-on-for-minutes` now ends in 24 s.

**Cost.** One empty commit in a move to a slow target.
