# 229. Python used up its caller's identity on an empty commit

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** The unchanged retry of a large unknown commit was invalid. The first fix of 209 caused it. With 100 threads, each also sent a copy
of its own.

**Cause.** After two tries that ran out, an empty commit took the number, and tries that ran side by side counted too.

**Fix.** No number of a caller's is ever used. Its commit is sent once, in the background and on a connection of its own, with time for 16 KiB a
second. Later commits wait for it.

**Test.** `test_a_large_commit_with_an_identity_is_sent_again_once_and_for_as_long_as_it_takes` failed without the fix. The finder's script exits 0.

**Cost.** Later commits of other names are refused while that upload outlasts their timeout.
