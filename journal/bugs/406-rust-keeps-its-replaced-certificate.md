# 406. A running Rust client kept the role of a certificate that had been replaced

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** A client with the role `read` was given the files of `write`. Its commits were still denied 20 s later, while a new process could commit.

**Cause.** Only a new connection presents the new certificate, and the client's shared connections never rest.

**Fix.** The client dials again once its certificate has changed. Calls that are under way end on the old connection, so a renewal cuts no dump and no stream.

**Test.** `a_running_client_takes_up_the_role_of_its_new_certificate` gave up without the fix. `promise/rust-keeps-its-replaced-certificate` holds.

**Cost.** A new connection, with its name lookup, to each node after a renewal. Streams that stay busy were left out: see 475.
