# 181. Silent nodes of other partitions held up a Python request for 30 s

Status: fixed
Found by: the tester of the clients

**How it showed.** Its own partition had elected a leader in half a second.

**Cause.** Each round of the search asked every known address, and each silent one doubled the timeout for the next.

**Fix.** The partition's own nodes come first. While one of them serves, no others are asked in a request's first 5 s. Timeouts grow for each address
by itself, and siblings share which have failed.

**Test.** `test_other_addresses_are_not_asked_during_an_election` failed without the fix. The finder's script exits 0: the commit was saved 0.5 s
after the kill.

**Cost.** None known; not measured.
