# 1841. A feed over HTTP had an op that the manual did not name

Status: fixed
Found by: a trial as a new user

**How it showed.** A group's rule expired a message. The feed's only sign was an `expire`, so an index that was written from the manual kept the message.

**Cause.** The manual listed three ops and the fields of one, and the specification none.

**Fix.** Both have each op and its fields, with `end_base64`.

**Test.** `test_the_manual_and_the_specification_have_each_op_of_a_feed`, and promise/http-feed-has-an-op-that-the-manual-lacks.

**Cost.** None.
