# 161. An expired, foreign or client certificate replaced a working one

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The node said "reloaded", and no new client could connect. Python dropped working connections for such files, and for a byte order
mark.

**Cause.** A set was valid if it parsed and its key fitted.

**Fix.** A new set is verified against its own `ca.pem` as the other side would. A node's also needs the peer role and one of its present names. That
is asked only if the set in use passed too, so no start is refused. Refused files are tried again, and since they may hide a revocation, a metric and
an alert show them. Python strips the mark.

**Test.** `a_node_keeps_its_certificate_in_place_of_one_that_nobody_would_accept` and
`test_certificates_that_cannot_connect_do_not_replace_working_ones` failed without the fix. `promise/unusable-certificate-is-taken-up` and
`promise/python-drops-working-certificates` exit 0.

**Cost.** A node's certificate must keep one of its names, or the node be restarted.
