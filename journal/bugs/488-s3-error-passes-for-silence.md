# 488. An S3 server's error could be reported as no answer

Status: fixed
Found by: repeated runs of the command's tests

**How it showed.** `backup::an_s3_server_is_waited_for_only_once_it_has_answered` failed once. A server that answered 503 each time was said to have given no answer in 15 s.

**Cause.** The fix for 75 gives the first request 15 s. Its ten retries had the library's random pauses, which pass that limit in about 0.4% of runs, by a
simulation of their rule.

**Fix.** No such pause is longer than 0.7 s, so all of them take under half of the limit.

**Test.** That test, which shows the fault only that rarely. So the bound is also asserted when the crate is compiled, and the library's default of 15 s a pause does not compile.

**What failed.** Nothing was tried before this.

**Cost.** A first request gives up after 7 s at most, where it used to go on for longer now and then.
