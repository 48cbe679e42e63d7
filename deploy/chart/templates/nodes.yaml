{{- if and (not .Values.trial) (ne (len .Values.zones) 3) }}
{{- fail "set `zones` to three zones of this cluster, or `trial` to true" }}
{{- end }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-node" .Release.Name) }}
{{- if and $running (gt (int $running.spec.replicas) (int (include "shardroot.nodeCount" .))) }}
{{- fail "the number of nodes cannot fall, since any of them may hold a copy: see `shardroot cluster retire`" }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  # A node becomes ready only through its peers, and hands over its lead while it stops.
  publishNotReadyAddresses: true
  selector:
    shardroot/peer-of: {{ .Release.Name | quote }}
  ports:
    - {name: grpc, port: 7400}
{{- /*
All nodes and spares are in one set, which rolls a pod at a time. Any spare may take any node's place,
so no smaller set would keep a partition's copies from rolling together.
*/}}
{{- range $component, $count := dict "node" (include "shardroot.nodeCount" .) "catalogue" 3 }}
{{- $own := get $.Values $component }}
{{- $labels := include "shardroot.labels" (list $ $component) }}
---
{{ include "shardroot.budget" (list $ $component) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
spec:
  replicas: {{ $count }}
  serviceName: {{ $.Release.Name }}-peers
  # After an outage no copy is ready until a second one runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        shardroot/peer-of: {{ $.Release.Name | quote }}
    spec: {{- include "shardroot.pod" $ | nindent 6 }}
      serviceAccountName: {{ $.Values.serviceAccountName | quote }}
      terminationGracePeriodSeconds: {{ int $.Values.longestDrainSeconds }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      {{- if not $.Values.trial }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: topology.kubernetes.io/zone, operator: In, values: {{ toJson $.Values.zones }}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      {{- end }}
      containers:
        - {{- include "shardroot.container" $ | nindent 10 }}
          envFrom: {{ toJson $.Values.envFrom }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_HOST
              value: $(POD).{{ include "shardroot.domain" $ }}
            - name: ZONE
              {{- if $.Values.trial }}
              value: $(POD)
              {{- else }}
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
              {{- end }}
            {{- range $.Values.env }}
            - {{ toJson . }}
            {{- end }}
          command: [shardroot, serve]
          args:
            - --cluster={{ $.Release.Name }}
            - --dir=/var/lib/shardroot/store
            - --listen=0.0.0.0:7400
            - --metrics=0.0.0.0:9400
            - --advertise=$(NODE_HOST):7400
            - --zone=$(ZONE)
            - --memory={{ $own.memory }}
            - --idle-when-retired
            {{- include "shardroot.tlsArgs" $ | nindent 12 }}
            {{- with $.Values.backup.to }}
            - {{ printf "--backup-to=%s" . | quote }}
            {{- end }}
            {{- if and $.Values.backup.to $.Values.backup.keySecret }}
            - --backup-key=/keys/backup.key
            {{- end }}
            {{- range $own.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: metrics, containerPort: 9400}
          resources: {{ toJson $own.resources }}
          # A restart only sets a recovering node back, so this is patient.
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /settledz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 5
          # The stop waits until the partition's other copies are sound, unless the peers' Service has
          # gone, as after an uninstall. The pod's own name stays in its hosts file.
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - |
                    until shardroot cluster drain "$NODE_HOST:7400" --wait=15s {{ include "shardroot.tlsFlags" $ }} \
                      --addr="$NODE_HOST:7400,{{ include "shardroot.seeds" $ }}"
                    do
                      getent hosts "${NODE_HOST#*.}" || { sleep 15 && getent hosts "${NODE_HOST#*.}"; } || exit 0
                      sleep 1
                    done
          volumeMounts:
            - {name: data, mountPath: /var/lib/shardroot}
            - {name: scratch, mountPath: /tmp}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- if $.Values.backup.claim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
            {{- if $.Values.backup.keySecret }}
            - {name: keys, mountPath: /keys, readOnly: true}
            {{- end }}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {{- include "shardroot.tlsVolume" (list $ "peer") | nindent 10 }}
        {{- with $.Values.backup.claim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ quote . }}}}
        {{- end }}
        {{- with $.Values.backup.keySecret }}
        - {name: keys, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $own.storage }}}
{{- end }}
