# 1018. A dump just after a recreation drops letters

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** Within 2 s of its receiver's recreation a sender was dumped, and then the receiver. They had 170 of 200 coins.

**Cause.** Dumps and erasures believed the sender's record of what had arrived.

**Fix.** That counts only if the receiver's partition answers from the store and epoch that it names. Otherwise a round runs first.

**Test.** `a_receiver_that_goes_back_behind_its_erasure_has_its_letters_before_their_sender_is_dumped`.

**Cost.** A dump needs `--without-letters` while a receiver of its kept letters is down.

**What was left,** in `dump --dir`, is bug 1093.
