# 1728. A gateway with less memory called a saved commit's retry invalid

Status: fixed
Found by: reading the code against its libraries

**How it showed.** A keyed commit of 9 MB was saved. Its retry got 413 `invalid` from a gateway with `--memory 64MiB`.

**Cause.** Only a refusal and the status 403 became `unknown` for a possible retry. A limit of one gateway's memory did not.

**Fix.** Each failure records whether it rests on this gateway's settings or its caller's certificate. All of those are `unknown` for a key or an `id`, and keep their status.

**Test.** `reply.rs`'s `only_what_every_gateway_turns_away_is_invalid_for_a_retry`. The script holds.

**Cost.** None.
