# 1805. Running nodes take a certificate that lacks their own name

Status: open
Found by: a trial as a new user

**Trigger.** The nodes share one certificate, as `certs --hosts` makes it. The operator renews it, and leaves some machines out of `--hosts`.

**How it showed.** 2 of 2. Four of six running nodes take the file, and nobody can dial them any more. Their open connections stay. With one node lost, a new client's put fails for all 30 s. Control, with every host: it is saved.

**Cause.** `Set::may_replace` in `crates/wire/src/tls/set.rs` asks only that the new certificate has any one name of the old one. It never looks at the node's own address. By reading, two machines' certificates that both list `localhost` pass for each other too.

**Fix** (not tried). Give the reloader the host of `--advertise`, and require that name, at the start and at each reload.

**Elsewhere.** `node-refuses-its-mended-certificate` has the same cause. A wildcard in the old certificate turns the check off. The gateway's certificate.

**Test.** `stuck/node-takes-a-certificate-that-lacks-its-name`, which is expected to fail.
