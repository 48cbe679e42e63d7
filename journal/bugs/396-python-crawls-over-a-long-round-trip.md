# 396. Over a long round trip, Python's requests took several times as long as with 5e87bd0

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** With a round trip of 2.4 s, a feed opened in 20.5 s, a commit took 22.1 s, and `seq_at` failed at 30 s. 5e87bd0 took 7.8 s for each. With 0.6 s, a feed took 3.8 s against 0.6 s.

**Cause.** Every first try had a second. Since the fixes of 100 and 152 a try that runs out costs its connection, and since that of 68 a feed needs a new one.

**Fix.** A first try gets five times what an answer to `Locate` took, from 1 s up to 16 s (8 s before bug 415). The quicker of the last two answers counts, so one pause changes nothing.

**Test.** `test_a_first_try_on_a_long_link_has_time_for_a_new_connection` saw a limit of 1 s without the fix. With 2.4 s the feed then took 7.2 s and the commit 4.8 s, and with 0.6 s the feed took 1.2 s. Two older tests that count on a first try of 1 s now pin it.

**What failed.** Taking the time of `Locate` as the first sample of `seq_at`'s delay saved a round trip. It was taken out, since a slow name lookup could then make an answer too early.

**Cost.** On a link of over 0.2 s, a silent leader is left later. A new client knows no round trip yet: its first feed took 19 s against 10 s with 2.4 s, and 4.0 s against 2.8 s with 0.6 s. `seq_at` takes three tries there, as 284 says.
