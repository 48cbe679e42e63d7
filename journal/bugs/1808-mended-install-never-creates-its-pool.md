# 1808. A first install that `helm upgrade` mends never creates its pool

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** The first `helm install` has a mistake, such as more cores than any machine has, so its nodes stay pending. The operator mends the value with `helm upgrade`.

**How it showed.** 3 of 3, with Kubernetes' control plane and the project's stand-in for the kubelet. Helm exits 0 and every node becomes ready, but all stay blank. The new job fails at once at each try. Its message names `cluster init`, and the manual has no such case. The control, whose install is right, saves commits.

**Cause.** `deploy/chart/templates/grow.yaml` gives `--create` only if `.Release.IsInstall`. The upgrade deletes that job, and no later one has the flag.

**Fix.** An upgrade's job has `--create` if the job that it replaces had it, and did not succeed.

**Test.** `testing/kubernetes`, whose trial release now begins with that mistake. It also checks that a later upgrade has no `--create`. It replaces the script.

**Cost.** None.
