# 1805. Running nodes take a certificate that lacks their own name

Status: fixed
Found by: a trial as a new user

**Trigger.** The nodes share one certificate, as `certs --hosts` makes it. The operator renews it, and leaves some machines out of `--hosts`.

**How it showed.** 2 of 2. Four of six running nodes take the file, and nobody can dial them any more. Their open connections stay. With one node lost, a new client's put fails for all 30 s. Control, with every host: it is saved.

**Cause.** `Set::may_replace` in `crates/wire/src/tls/set.rs` asks only that the new certificate has any one name of the old one. It never looks at the node's own address. By reading, two machines' certificates that both list `localhost` pass for each other too.

**Fix.** A node of a cluster gives its TLS settings the host of `--advertise`, and takes no certificate that lacks it. It does not start on one either. A node in no cluster has no recorded name, and still goes by its last certificate's. A gateway has none, and checks no name.

**Test.** `tls::a_node_that_knows_its_name_judges_a_renewal_by_that_alone`. Its script holds, with its control.

**Cost.** A node that nobody could dial now fails to start.
