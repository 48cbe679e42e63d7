# See docs/operating/kubernetes.md.

# Required: an image that was built from deploy/Containerfile.
image: ""
imagePullSecrets: []

# Required: three values of the nodes' label topology.kubernetes.io/zone.
zones: []
# To try it on a cluster without zones. Copies may then share a machine, and there are no spares.
trial: false

# Required: a Secret with ca.pem, and the .pem and .key of peer, admin and gateway.
tlsSecret: ""

# Raise it to grow the pool. It never falls: a retired partition counts.
partitions: 1
sparesPerZone: 1
shards: 4096
# Whether `helm install` creates the pool, or the upgrade that mends a failed install. Turn it off to restore backups instead.
create: true

node:
  memory: 4GiB
  storage: 100Gi
  storageClass: ""
  resources:
    requests: {cpu: 2, memory: 8Gi}
  nodeSelector: {}
  tolerations: []
  # More flags for `shardroot serve`.
  args: []

catalogue:
  memory: 64MiB
  storage: 10Gi
  storageClass: ""
  resources:
    requests: {cpu: 250m, memory: 512Mi}
  nodeSelector: {}
  tolerations: []
  args: []

gateway:
  replicas: 3
  memory: 1GiB
  resources:
    requests: {cpu: 1, memory: 1280Mi}
  args: []

backup:
  # s3://BUCKET/PREFIX, or a folder under /backups.
  to: ""
  # A claim that every node can mount, at /backups.
  claim: ""
  # A Secret whose entry backup.key encrypts the backups.
  keySecret: ""

# For the nodes, as in a pod. S3's settings go here, or in the role of the service account.
env: []
envFrom: []
serviceAccountName: ""

# A PodMonitor and the alerts, which need the Prometheus Operator.
monitoring:
  enabled: false
  labels: {}

clusterDomain: cluster.local
# How long a node puts off its stop while another copy of its partition is down.
longestDrainSeconds: 86400
