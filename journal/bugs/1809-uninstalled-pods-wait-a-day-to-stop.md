# 1809. Under a real kubelet's hosts file, uninstalled pods do not stop

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** `helm uninstall`, where each pod's `/etc/hosts` has its own full name. A real kubelet writes that line for every pod of a StatefulSet, in `managedHostsFileContent`. The project's stand-in does not, so the script adds it.

**How it showed.** 2 of 2. After 120 s, 4 of 6 pods are still in their stop hooks. Nothing ends that before `longestDrainSeconds`, which is a day. They keep their names and volumes, which a new install needs. Without the line, all six stop. No real kubelet was run.

**Cause.** The hook in `deploy/chart/templates/nodes.yaml` asks `getent hosts "$NODE_HOST"`, which always succeeds from that file.

**Fix.** The hook looks up the peers' Service. The stand-in for the kubelet now gives each pod a hosts file with its own name.

**Test.** `testing/kubernetes`, at its uninstall. It replaces the script. No real kubelet or DNS server was run.

**Cost.** None.
