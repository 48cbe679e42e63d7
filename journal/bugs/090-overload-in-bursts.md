# 90. An overload was not shed if answers came in bursts, and was fatal to a Python read

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With answers 3 s apart, waits grew to 16 s and nothing was refused. Python raised the error for damage when a node shed a read.

**Cause.** Two seconds with no answer counted as an outage, and cleared the record. Python did not know `RESOURCE_EXHAUSTED`.

**Fix.** One long gap is still an outage. Several in a row are the node's pace, and each counts as half of the growth that makes an overload. Python
tries such a read again.

**Test.** `an_overload_is_shed_when_answers_come_three_seconds_apart` and `test_an_overloaded_read_is_tried_again` failed without the fix.
`a_node_that_keeps_up_in_bursts_is_not_shed` guards the other side. `promise/python-overloaded-read-is-fatal` exits 0.

**Cost.** None known; not measured.
