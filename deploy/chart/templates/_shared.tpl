{{/* The domain in which each node and each node of the catalogue has its name. */}}
{{- define "shardroot.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "shardroot.nodeCount" -}}
{{ mul 3 (add .Values.partitions (ternary 0 .Values.sparesPerZone .Values.trial)) }}
{{- end }}

{{/* The addresses of a component's first pods. Takes the root, the component and how many. */}}
{{- define "shardroot.addresses" -}}
{{- $root := index . 0 }}
{{- $all := list }}
{{- range $n := until (int (index . 2)) }}
{{- $all = append $all (printf "%s-%s-%d.%s:7400" $root.Release.Name (index $ 1) $n (include "shardroot.domain" $root)) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{/* What a caller dials first. It needs no catalogue to be up. */}}
{{- define "shardroot.seeds" -}}
{{ include "shardroot.addresses" (list . "catalogue" 3) }},{{ include "shardroot.addresses" (list . "node" 3) }}
{{- end }}

{{/* Takes the root and the component. */}}
{{- define "shardroot.labels" -}}
app.kubernetes.io/name: shardroot
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "shardroot.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  # Otherwise each start would visit every file of the store.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "shardroot.container" -}}
name: shardroot
image: {{ required "set `image` to one that was built from deploy/Containerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A pod gets the key of its own role alone. Takes the root and the role. */}}
{{- define "shardroot.tlsVolume" -}}
name: tls
secret:
  secretName: {{ required "set `tlsSecret`: see docs/operating/kubernetes.md" (index . 0).Values.tlsSecret | quote }}
  defaultMode: 0440
  items:
    - {key: ca.pem, path: ca.pem}
    - {key: {{ index . 1 }}.pem, path: cert.pem}
    - {key: {{ index . 1 }}.key, path: key.pem}
{{- end }}

{{- define "shardroot.tlsFlags" -}}
--tls-ca=/tls/ca.pem --tls-cert=/tls/cert.pem --tls-key=/tls/key.pem
{{- end }}

{{- define "shardroot.tlsArgs" -}}
{{ include "shardroot.tlsFlags" . | splitList " " | toYaml }}
{{- end }}

{{/* Takes the root and the component. */}}
{{- define "shardroot.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ (index . 0).Release.Name }}-{{ index . 1 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "shardroot.labels" . | nindent 6 }}
{{- end }}
