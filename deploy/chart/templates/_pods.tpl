{{/* What selects one group of pods. It takes the root, the kind and the zone. */}}
{{- define "hence.labels" -}}
app.kubernetes.io/name: hence
app.kubernetes.io/instance: {{ .root.Release.Name }}
{{- with .kind }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- with .zone }}
hence/zone: {{ .name | quote }}
{{- end }}
{{- end }}

{{/* The start of every pod. The cluster's folder is copied out of its Secret, because nodes write notes in it. */}}
{{- define "hence.pod" -}}
metadata:
  labels: {{- include "hence.labels" . | nindent 4 }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: "7707"
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
  nodeSelector:
    topology.kubernetes.io/zone: {{ .zone.name | quote }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 7700
    fsGroup: 7700
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: { type: RuntimeDefault }
  initContainers:
    - name: folder
      {{- include "hence.container" . | nindent 6 }}
      command:
        - sh
        - -ec
        - |
          umask 077
          mkdir -p "$HENCE_DIR/credentials"
          cp /secret/cluster.json "$HENCE_DIR"
          cp /secret/*.pem /secret/*.key "$HENCE_DIR/credentials"
      volumeMounts:
        - { name: data, mountPath: /var/lib/hence }
        - { name: cluster, mountPath: /secret, readOnly: true }
{{- end }}

{{- define "hence.container" -}}
image: {{ required "set `image` to one built from deploy/Containerfile" .root.Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
env:
  - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
  # Kubernetes replaces serving pods and changes their number by itself, so `hence upgrade wait` need not count them.
  - { name: HENCE_WAIT_FOR_SERVING, value: "1" }
{{- end }}

{{/* A container of `hence join`, up to its last common argument. */}}
{{- define "hence.node" -}}
{{- $size := index .root.Values .kind -}}
name: node
{{ include "hence.container" . }}
resources:
  requests: { cpu: {{ $size.cores }}, memory: {{ int64 $size.memoryMb }}Mi }
  limits: { cpu: {{ $size.cores }}, memory: {{ int64 $size.memoryMb }}Mi }
livenessProbe:
  httpGet: { path: /health/live, port: 7707 }
  timeoutSeconds: 5
args:
  - join
  - --name=$(POD)
  - --address=$(POD_IP)
  - --machine=$(MACHINE)
  - --zone={{ .zone.name }}
  - --data=/var/lib/hence/node
  - --cores={{ $size.cores }}
  - --memory-mb={{ int64 $size.memoryMb }}
{{- end }}
