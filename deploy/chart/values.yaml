# Built from deploy/Containerfile. Hence is in no public registry.
image: ""
imagePullSecrets: []

# The Secret that holds the folder which `hence init` made. Whoever can read it controls the cluster.
clusterSecret: hence-cluster

# Each name is a value of the nodes' label topology.kubernetes.io/zone. A control pod has a controller and a member of etcd. Their
# number is fixed by `hence init`. Drain and remove a storage node before you lower `storage`.
zones:
  - { name: a, control: 2, storage: 2 }
  - { name: b, control: 2, storage: 2 }
  - { name: c, control: 1, storage: 2 }

control:
  cores: 2
  memoryMb: 2048
  disk: 20Gi
  storageClass: ""

storage:
  cores: 8
  memoryMb: 32768
  disk: 1Ti
  storageClass: ""

serving:
  cores: 4
  memoryMb: 8192
  # In each zone.
  min: 1
  # With a `max`, the pods follow the number that the controllers want. That needs an adapter for external metrics.
  max: null
  # How long a gateway goes on taking calls after SIGTERM, while it is taken out of the Service.
  noticeSeconds: 10
  # The notice, the request limit, and some slack.
  graceSeconds: 45
  # A Secret with a certificate chain and its key in one file, such as cert-manager's tls-combined.pem. A renewal needs no restart.
  httpsSecret: ""
  httpsKey: tls-combined.pem
  # Says that you trust the network, in place of `httpsSecret`.
  plainHttp: false
  serviceType: ClusterIP
