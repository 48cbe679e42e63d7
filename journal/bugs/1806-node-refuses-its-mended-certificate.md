# 1806. A node that started on a wrong certificate refuses the right one

Status: fixed
Found by: a trial as a new user

**Trigger.** Renew with `shardroot certs --dir certs`. It exits 0, and replaces the hosts with those of localhost. Restart one node. Then renew with the right `--hosts`.

**How it showed.** 2 of 2, and once by hand. The node starts on a certificate that lacks its name, and no peer can dial it. It refuses the mended file as "not valid for name "::1"", and is still down after 30 s. Its `/readyz` blames its two healthy peers, and suggests `force-recover`. Control: it is back.

**Cause.** `Set::may_replace` in `crates/wire/src/tls/set.rs` compares with the old certificate's names, and not with the node's address. `--hosts` in `crates/cli/src/commands/certs.rs` has a default even when `peer.pem` exists.

**Fix.** As [1805](1805-node-takes-a-certificate-that-lacks-its-name.md). `certs` with no `--hosts` keeps those of `peer.pem`. A node with no leader that has just refused a peer's certificate, or whose own has expired, says that, and advises no recovery. A renewal still leaves the gateway's and the tenants' certificates alone.

**Test.** `certs::a_renewal_keeps_the_hosts_and_a_node_starts_only_under_one_of_them` and `status::a_node_of_another_authority_blames_the_certificates_and_advises_no_recovery`. Its script holds, with its control.

**Cost.** None.
