# 1258. Not a regression (the rest of 1200): a move of 6 MB neither ends nor is cancelled in 150 s

Status: open
Found by: the tester of the fixes of moves and recoveries

**Promise.** P118. 1200: "A move now ends". It admits that one "can still take long". I did not show that this one never ends.

**Trigger.** The target syncs in 300 ms. Callers write 2 MB a second.

**Seen.** 3 of 3 on ee44c922, and 1 of 1 on fd5f8b51. `control` (a hundredth) ends in 32 s, 1 of 1.
Overwriting ten keys at that rate, my first control, fails too, 2 of 2. In a sampled run of that, the target had about all the data after 20 s.
`tables.py 5012 70 PORT pool`, which 1200 names, was still in its first move when I ended it at 155 to 200 s, 3 of 4. In one, the target had 240 MB.

**Cause.** Not established. By reading: under 4 MiB a page nothing cancels, and each pass must cross all new keys. With overwrites, `Mover::seal` may circle: its rounds are not light, and never reach `put_off_seal` unless `is_futile`.

**Tried.** A pass read eight times the callers' growth further in each page, where it reads twice, up to the same 8 MiB. The script still had no end in 150 s, in one run on an overloaded machine, so that was undone. The stage that it was in was not traced.

Known issue: a move to a target with syncs of 300 ms can go on for minutes under steady writes. The range is served meanwhile. Slow the callers, or use `--cancel`.

Expected to fail: stuck/move-under-steady-writes-goes-on-for-minutes
