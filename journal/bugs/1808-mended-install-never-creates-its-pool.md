# 1808. A first install that `helm upgrade` mends never creates its pool

Status: open
Found by: a tester of 0.6.0

**Trigger.** The first `helm install` has a mistake, such as more cores than any machine has, so its nodes stay pending. The operator mends the value with `helm upgrade`.

**How it showed.** 3 of 3, with Kubernetes' control plane and the project's stand-in for the kubelet. Helm exits 0 and every node becomes ready, but all stay blank. The new job fails at once at each try. Its message names `cluster init`, and the manual has no such case. The control, whose install is right, saves commits.

**Cause.** `deploy/chart/templates/grow.yaml` gives `--create` only if `.Release.IsInstall`. The upgrade deletes that job, and no later one has the flag.

**Fix.** Not tried. Give `--create` on an upgrade too, while `create` is true and `lookup` finds that no earlier job has succeeded.

**Elsewhere.** A wrong image, zone or Secret should end the same way.

**Test.** `stuck/mended-install-never-creates-its-pool`, which is expected to fail.
