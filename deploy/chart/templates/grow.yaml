{{- if or .Values.create .Release.IsUpgrade }}
{{- /*
An upgrade replaces the job, so it inherits the task of one that has yet to create the pool.
After that no job creates one, since blank nodes may have lost their volumes.
*/}}
{{- $wasToCreate := false }}
{{- $hasGrown := false }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
{{- $labels := .spec.template.metadata.labels }}
{{- if and (eq (get $labels "app.kubernetes.io/instance") $.Release.Name) (eq (get $labels "app.kubernetes.io/component") "grow") }}
{{- $wasToCreate = or $wasToCreate (has "--create" (first .spec.template.spec.containers).args) }}
{{- $hasGrown = or $hasGrown .status.succeeded }}
{{- end }}
{{- end }}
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
            {{- if or .Release.IsInstall (and .Values.create $wasToCreate (not $hasGrown)) }}
            - --create
            {{- end }}
            {{- include "shardroot.tlsArgs" . | nindent 12 }}
            {{- include "shardroot.addresses" (list . "node" (include "shardroot.nodeCount" .)) | splitList "," | toYaml | nindent 12 }}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {{- include "shardroot.tlsVolume" (list . "admin") | nindent 10 }}
{{- end }}
