# 1071. A forced recovery applies a letter twice in a healthy partition

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A cut-off leader logged a commit with a letter. The client's retry saved it on the other two, which delivered it, and were lost. After `force-recover` on the first there was one debit and two credits.

**Cause.** The revived commit had a higher `seq` than its retry, so its id was above the receiver's mark. An identity with `born` gave no stamp, though a client moves its own `born` to each new leader.

**Fix.** That of 1049: such an identity gives a stamp, and the retry's letter leaves a stub.

**Test.** `rounds::a_recovery_delivers_the_letters_that_it_revives_unless_their_retries_have_come`, and `wrong/recovery-delivers-a-letter-twice`.

**Cost.** That of 1049. A stub lasts for a week.
