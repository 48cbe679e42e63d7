# 1827. A gateway's errors repeat the request, and are not counted

Status: fixed
Found by: the tester of the clients

**Trigger.** A caller's mistake: `ops` is encoded twice, and so is a string of 6 MB. 40 callers send that, and read only the status.

**How it showed.** 2 of 2. Each error has all 6 MB. With `--memory 64MiB` the gateway took 446 and 448 MiB, and gave no 429. Control, a misspelled field in a request of that size: 44 MiB. The read role is not even needed, by reading, since the request is parsed before its rights are checked.

**Cause.** `explain` in `crates/cli/src/json/request.rs` passes on the parser's message, which quotes the whole string. `Gateway::apply` then drops the request's room, and `Trouble` becomes a reply that holds none.

**Fix.** Every error of a request's parser keeps its first and last 200 bytes, in the gateway and in `apply`. The script's errors have 464 bytes, and its peak is 58 MiB.

**Test.** `request::an_error_quotes_little_of_a_long_request_and_still_says_what_was_expected`. Its script holds, with its control.

**Cost.** None.
