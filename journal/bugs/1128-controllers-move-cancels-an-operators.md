# 1128. An operator's move was cancelled for one of the controller's

Status: fixed
Found by: a fixer, running `secure/an-encrypted-pool-is-rekeyed-and-restored` on a loaded machine

**How it showed.** `cluster move` to a partition that had just been added failed, in 1 run of 5: "the move was cancelled", since another range was moving there.

**Cause.** The controller's moves gave way only if they were open when the operator's was booked. One that opened between that booking and its opening won.

**Fix.** The opening of an operator's move cancels the controller's too.

**Test.** `races::the_controller_s_move_gives_way_though_it_opened_after_the_operator_looked`.

**Cost.** None.
