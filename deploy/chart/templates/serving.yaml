{{- $name := .Release.Name }}
{{- $serving := .Values.serving }}
{{- if not (or $serving.httpsSecret $serving.plainHttp) }}
{{- fail "gateways take keys and JWTs: set serving.httpsSecret, or serving.plainHttp if you trust the network" }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  type: {{ $serving.serviceType }}
  selector: {{- include "hence.labels" (dict "root" $ "kind" "serving") | nindent 4 }}
  ports:
    - { name: calls, port: {{ $serving.httpsSecret | empty | ternary 80 443 }}, targetPort: 7700 }
{{- range $zone := .Values.zones }}
{{- $group := dict "root" $ "kind" "serving" "zone" $zone }}
{{- $deployment := print $name "-serving-" (lower $zone.name) }}
{{- /* An upgrade that removes `replicas` leaves one pod. So once it has been set it stays, at the number that there are. */}}
{{- $replicas := $serving.min }}
{{- if $serving.max }}
{{- $live := lookup "apps/v1" "Deployment" $.Release.Namespace $deployment }}
{{- $autoscaler := lookup "autoscaling/v2" "HorizontalPodAutoscaler" $.Release.Namespace $deployment }}
{{- $wasSet := and $live (or (not $autoscaler) (dig "metadata" "annotations" "hence/sets-replicas" "" $live)) }}
{{- $replicas = and $wasSet (max $serving.min $live.spec.replicas) }}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $deployment }}
  {{- if and $serving.max $replicas }}
  annotations: { hence/sets-replicas: "true" }
  {{- end }}
spec:
  {{- if or $replicas (not $serving.max) }}
  replicas: {{ $replicas }}
  {{- end }}
  # A new pod's cache is empty, so few are replaced at a time.
  minReadySeconds: 60
  strategy:
    rollingUpdate: { maxSurge: 2%, maxUnavailable: 0 }
  selector:
    matchLabels: {{- include "hence.labels" $group | nindent 6 }}
  template:
    {{- include "hence.pod" $group | nindent 4 }}
      terminationGracePeriodSeconds: {{ $serving.graceSeconds }}
      volumes:
        - { name: data, emptyDir: {} }
        - { name: cluster, secret: { secretName: {{ $.Values.clusterSecret | quote }} } }
        {{- with $serving.httpsSecret }}
        - { name: https, secret: { secretName: {{ quote . }} } }
        {{- end }}
      containers:
        - {{- include "hence.node" $group | nindent 10 }}
            - --roles=gateway,executor
            - --notice-s={{ $serving.noticeSeconds }}
            - {{ $serving.httpsSecret | empty | ternary "--plain-http" (print "--https-certificate=/https/" $serving.httpsKey) }}
          readinessProbe:
            httpGet: { path: /health, port: 7700, scheme: {{ $serving.httpsSecret | empty | ternary "HTTP" "HTTPS" }} }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/hence }
            {{- if $serving.httpsSecret }}
            - { name: https, mountPath: /https, readOnly: true }
            {{- end }}
{{- if $serving.max }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $deployment }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ $deployment }} }
  minReplicas: {{ $serving.min }}
  maxReplicas: {{ $serving.max }}
  metrics:
    # The metric counts the whole cluster's machines, so each zone has one pod for this many.
    - type: External
      external:
        metric: { name: hence_controller_serving_machines_wanted }
        target: { type: AverageValue, averageValue: {{ len $.Values.zones | quote }} }
{{- end }}
{{- end }}
