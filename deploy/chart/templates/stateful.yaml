{{- $name := .Release.Name }}
# It gives the members of etcd their names, which they need before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "hence.labels" (dict "root" $) | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "hence.labels" (dict "root" $) | nindent 6 }}
    matchExpressions:
      - { key: app.kubernetes.io/component, operator: In, values: [control, storage] }
{{- range $zone := .Values.zones }}
{{- range $kind := list "control" "storage" }}
{{- $group := dict "root" $ "kind" $kind "zone" $zone }}
{{- $size := index $.Values $kind }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $kind }}-{{ lower $zone.name }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ index $zone $kind }}
  # Nodes wait for each other as they start.
  podManagementPolicy: Parallel
  # Kubernetes would restart a pod in every zone at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "hence.labels" $group | nindent 6 }}
  template:
    {{- include "hence.pod" $group | nindent 4 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "hence.labels" $group | nindent 18 }}
      volumes:
        - { name: cluster, secret: { secretName: {{ $.Values.clusterSecret | quote }} } }
      containers:
        - {{- include "hence.node" $group | nindent 10 }}
            - --roles={{ eq $kind "control" | ternary "controller" "storage" }}
          readinessProbe:
            httpGet: { path: /health/ready, port: 7707 }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/hence }
        {{- if eq $kind "control" }}
        - name: etcd
          {{- include "hence.container" $group | nindent 10 }}
          args: [etcd, "--address=$(POD).{{ $name }}-nodes", --data=/var/lib/hence/etcd]
          resources:
            requests: { cpu: 500m, memory: 1Gi }
          readinessProbe:
            tcpSocket: { port: 2379 }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/hence }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $size.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ $size.disk }} } }
{{- end }}
{{- end }}
