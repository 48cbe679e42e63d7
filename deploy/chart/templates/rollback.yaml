{{- /*
A rollback applies a stored revision and renders nothing, so the check in nodes.yaml never sees it.
This hook is stored with that revision, and knows its number of pods.
*/}}
{{- $count := int (include "shardroot.nodeCount" .) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-rollback-keeps-pods
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "shardroot.labels" (list . "rollback") | nindent 8 }}
    spec: {{- include "shardroot.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{- include "shardroot.container" . | nindent 10 }}
          # The map names a pod that is down, and only its name shows one that is about to get a copy.
          # Neither waits for the pool, since a rollback may be what mends it.
          command: [sh, -c]
          args:
            - |
              refuse() {
                echo "the number of nodes cannot fall to {{ $count }}, since $1 may hold a copy: roll back to the deployed revision, and use helm upgrade"
                exit 1
              }
              for n in {{ $count }} {{ add $count 1 }} {{ add $count 2 }}; do
                getent hosts "{{ .Release.Name }}-node-$n.{{ include "shardroot.domain" . }}" && refuse "node $n"
              done
              for n in $(shardroot cluster status --addr={{ include "shardroot.seeds" . }} {{ include "shardroot.tlsFlags" . }} |
                grep -o '"addr":"{{ .Release.Name }}-node-[0-9]*' | sed 's/.*-//')
              do
                [ "$n" -lt {{ $count }} ] || refuse "node $n"
              done
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {{- include "shardroot.tlsVolume" (list . "admin") | nindent 10 }}
