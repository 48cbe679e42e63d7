{{- if .Values.gateway.replicas }}
{{- $labels := include "shardroot.labels" (list . "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: https, port: 7480}
---
{{ include "shardroot.budget" (list . "gateway") }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ int .Values.gateway.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "shardroot.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - {{- include "shardroot.container" . | nindent 10 }}
          command: [shardroot, gateway]
          args:
            - --addr={{ include "shardroot.seeds" . }}
            - --listen=0.0.0.0:7480
            - --metrics=0.0.0.0:9400
            - --timeout=30s
            - --memory={{ .Values.gateway.memory }}
            {{- include "shardroot.tlsArgs" . | nindent 12 }}
            {{- range .Values.gateway.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: https, containerPort: 7480}
            - {name: metrics, containerPort: 9400}
          resources: {{ toJson .Values.gateway.resources }}
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 5
          # The Service goes on sending callers here for a moment.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {{- include "shardroot.tlsVolume" (list . "gateway") | nindent 10 }}
{{- end }}
