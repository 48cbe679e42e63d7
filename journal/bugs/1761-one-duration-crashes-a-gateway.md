# 1761. One request's duration crashed a gateway

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** `"expire_after":"18446744073709551615s 1000000000ns"` aborted the process.

**Cause.** `humantime` 2.4.0 carries nanoseconds only above a second. At exactly one, `Duration::new` carries, and panics at 2^64 seconds.

**Fix.** `Span` gives the library one part at a time, and adds those with a check. One part cannot reach that state. Every request and flag uses `Span`, except the load generator's flags, where such a value still aborts that command at its start.

**Test.** `a_span_is_the_sum_of_its_parts_unless_that_is_too_long`, `test_a_duration_that_is_too_long_is_invalid`, and stuck/one-duration-crashes-a-gateway.

**Cost.** None.
