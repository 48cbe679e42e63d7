{{- if or .Values.create .Release.IsUpgrade }}
# Not a hook, which `--wait` would run only once the gateways are ready. They wait for the pool.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-grow-{{ .Release.Revision }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "shardroot.labels" (list . "grow") | nindent 8 }}
    spec: {{- include "shardroot.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - {{- include "shardroot.container" . | nindent 10 }}
          command: [shardroot, cluster, grow]
          args:
            - --cluster={{ .Release.Name }}
            - --partitions={{ int .Values.partitions }}
            - --shards={{ int .Values.shards }}
            - --catalogue={{ include "shardroot.addresses" (list . "catalogue" 3) }}
            - --timeout=5m
            {{- if .Release.IsInstall }}
            - --create
            {{- end }}
            {{- include "shardroot.tlsArgs" . | nindent 12 }}
            {{- include "shardroot.addresses" (list . "node" (include "shardroot.nodeCount" .)) | splitList "," | toYaml | nindent 12 }}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {{- include "shardroot.tlsVolume" (list . "admin") | nindent 10 }}
{{- end }}
