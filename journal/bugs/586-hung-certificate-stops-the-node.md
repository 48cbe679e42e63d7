# 586. A certificate file that hangs stops every connection

Status: fixed
Found by: a review, and a tester of failures at peak

**How it showed.** With the TLS files on a mount that stopped answering, a node answered nothing, not even `/livez`.

**Cause.** Each connection in use read the files again twice a second, on a network thread and under one lock.

**Fix.** One thread reads them, with no lock held. Expired intermediates still leave the set meanwhile, since that needs no file. After 5 s the log and `shardroot_certificates_refused` say so.

**Not chosen.** Starting a reading only when a connection asks would keep an idle process quiet, but its first connection would then trust files of any age.

Tests: `tls::a_file_that_hangs_stops_neither_a_node_nor_a_client`, stuck/hung-certificate-stops-the-node

**Python.** Its client hung in the same way until it came to run on the Rust one. `stuck/python-hangs-on-its-certificate` holds.
