# 100. In a Python process that forks, feeds skipped commits and saved commits raised `Invalid`

Status: fixed
Found by: the tester of the clients

**How it showed.** About one fork in some hundreds lost a batch, gave a wrong status, or left the client's connection useless.

**Cause.** gRPC's threads start in the child before it closes its parent's sockets, and can read whole frames from them. The client believed whatever
came after.

**Fix.** Lost bytes give no answer. Each batch names the `seq` that it follows, and a feed opens again at a mismatch or after 2 s of silence. The
client allows no table of headers, so a status cannot depend on a lost frame. A status without the trailer `shardroot-error` leaves a commit in doubt,
unless it denies the role. A connection that times out or garbles is replaced.

**Test.** `test_a_feed_skips_nothing_when_a_batch_is_lost`, `test_a_status_without_the_trailer_is_no_verdict` and
`test_a_connection_that_garbles_is_replaced` force each case, and failed without the fix. No run of the two reproductions gave a skip or a wrong
verdict. With grpcio 1.86.1, `wrong/fork-makes-feed-skip-commits` exited 0 in its one run, and `wrong/fork-gives-wrong-verdicts` in three of three.
With 1.80.1 they did so in two of three and two of five. The other runs could not tell: the process or a child hung after a fork, or ended with no
verdict. In five later runs of each with 1.86.1, the first held every time, and the second four times: once the process itself
crashed in a fork. That is left: see 156.

**Cost.** `ChangeBatch.after_seq`, and the trailer on streams too. Nodes of 0.2.0 send neither, so their feeds are not checked, as the steps of the upgrade say. A blocking feed starts
a timer's thread for each batch. Speed was not measured.
