# 413. A link under 100 kB/s was taken for a dead one, and carried entries again

Status: partly fixed
Found by: the tester of the core, as a lead about 58

**How it showed.** At 512 kbit/s, commits of 3 MB took 5.4 MB and 85 s to reach a follower. At 256 kbit/s, one of two commits of 600 kB had come after
110 s and 3.5 MB.

**Cause.** Bytes count as progress only once they make a whole HTTP/2 frame, which had up to 256 KiB. When that took over 2.5 s, the leader connected
again, and what was on its way was lost.

**Fix.** A node asks its peers for frames of 16 KiB, HTTP/2's least.

**Test.** The first script, at 256 kbit/s: without the fix the commit of 600 kB had not come after 900 kB. With it, it came after 694 kB. The same case at 512 kbit/s
failed 4 of 4 runs without the fix, and held in 12 of 12 with it, under load.

Script in CI: stuck/entries-are-sent-again-at-512-kbit-a-second

**Cost.** More frames for large entries. 500 commits of 1 MB on three nodes took 1.8 to 2.7 s, against 1.8 to 2.5 s, in three runs each of a debug build on
a loaded machine.

**What is left.** The waste remains on still slower links: a tester saw 800 kB take 0.93 MB at 256 kbit/s, 1.5 MB at 160 and 1.9 MB at 128. At 128 kbit/s
a commit of 400 kB had not come after 800 kB, in 5 runs of 5 of the second script. At 4 Mbit/s it came after 423 kB. The cause was not traced, and no fix
was tried.

256 kbit/s is at the edge, so the first script shows what is left now and then. On a heavily loaded machine its commit had not come after 900 kB in 6 runs of 32.
It stays as it was, as an expected failure.

Known issue: a link of about 256 kbit/s or less to a follower may carry large entries twice or more, so the follower catches up far more slowly than the link allows. Give it a faster link.

Expected to fail: stuck/entries-are-sent-again-under-256-kbit-a-second (race)
Expected to fail: stuck/entries-are-sent-again-under-100-kb-a-second (race)
