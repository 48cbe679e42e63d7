# 413. A link under 100 kB/s was taken for a dead one, and carried entries again

Status: fixed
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

**On slower links** the waste remained: at 128 kbit/s a commit of 400 kB had not come after 800 kB. `ss` showed why. The link of heartbeats shares a queue of 1.5 s with the entries, so its ping
timed out, and dialling it again also dropped the entries' link, whose socket went on sending what it held.

**Second fix.** Only an idle link of entries is dropped because heartbeats stopped. A busy one is judged as of when an echoed heartbeat was sent, and gets eight of the queue's round trips more.

**What failed.** With only the present round trip added, 2 runs of 8 still failed. Judging by the heartbeat's time left 1 of 16. The longest queue is now remembered until the next acknowledgement.

**Test.** `stuck/entries-are-sent-again-under-256-kbit-a-second` and `stuck/entries-are-sent-again-under-100-kb-a-second`.
