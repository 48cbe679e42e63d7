# 1987. A keyed try that waits behind pipelined requests applies a second time

Status: fixed
Found by: the tester of the clients

**Trigger.** A caller pipelines on one HTTP/1.1 connection, and keeps that open. One partition is down, so 24 reads of its groups take 30 s each. Behind them is a keyed append to a healthy group, which the caller repeats on another connection after 5 s. All settings are the defaults. With a longer `--timeout` fewer reads should do. Few HTTP libraries pipeline.

**How it showed.** 2 of 2: the repeat got `seq` 3, the first try got 200 and `seq` 5 after 720 s, and the chat has the message twice. The control, with 2 reads ahead, holds. 0.6.0 has it too. The script takes 12 minutes.

**Cause.** Sure. The 30 s begin in `commit_keyed_unless`, once hyper has parsed the request (`crates/cli/src/gateway/apply.rs`). Only a nap of the whole process marks a connection's waiting bytes as old (`naps.rs`). A connection that is busy with an earlier request does not.

**Fix.** A connection notes when it last had to wait for a request's head. A keyed commit that it reads over 10 s after that is answered *unknown*, as after a nap, and the connection is closed.

**Test.** `test_a_try_that_has_waited_behind_pipelined_requests_is_not_sent_on`. The script takes 12 minutes.

**Cost.** A caller that pipelines with no pause must connect anew every 10 s. Two readings of the clocks for each request.
