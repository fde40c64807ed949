# Installs Spillway on every node that has the label spillway.rack. See docs/kubernetes.md.
# Name your own image in the two `image:` lines, and create the Secret that the guide describes.
apiVersion: v1
kind: Namespace
metadata:
  name: spillway
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: spillway
  namespace: spillway
data:
  # Any setting of docs/configuration.md but host, rack, listen, metrics, peers and secret_file.
  agent.toml: |
    # The most that a node lends. Only memory that is idle is ever lent.
    lend = "64G"
    # So that lending never makes the kubelet evict a pod. Also keep `headroom`, by default 5% of
    # the node's memory, well above the kubelet's eviction thresholds.
    keep_active_cache = true
    # To have pods' names in the metrics, which any pod may be able to read:
    #metrics_show_pods = true
    # To page a whole QoS class, without annotations:
    #attach_under = "kubernetes:burstable"
---
# The installer reads its node's rack from the node's labels.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: spillway
  namespace: spillway
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: spillway
rules:
  - apiGroups: [""]
    resources: [nodes]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: spillway
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: spillway
subjects:
  - kind: ServiceAccount
    name: spillway
    namespace: spillway
---
# Its name resolves to the address of every node that has an agent.
apiVersion: v1
kind: Service
metadata:
  name: spillway
  namespace: spillway
  labels:
    app.kubernetes.io/name: spillway
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: spillway
  ports:
    - name: pages
      port: 7460
    - name: metrics
      port: 7461
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: spillway
  namespace: spillway
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: spillway
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      # Reads of what a node has lent go to other copies while its agent restarts.
      maxUnavailable: 1
  template:
    metadata:
      labels:
        app.kubernetes.io/name: spillway
    spec:
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - key: spillway.rack
                    operator: Exists
      tolerations:
        - operator: Exists
      priorityClassName: system-node-critical
      serviceAccountName: spillway
      hostPID: true
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      initContainers:
        - name: install
          image: localhost/spillway:latest
          imagePullPolicy: IfNotPresent
          args: [install]
          terminationMessagePolicy: FallbackToLogsOnError
          securityContext:
            privileged: true
          env: &environment
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            - name: PEER_SERVICE
              value: spillway.spillway.svc
          volumeMounts: &mounts
            - {name: host, mountPath: /host, mountPropagation: HostToContainer}
            - {name: settings, mountPath: /config/settings}
            - {name: secret, mountPath: /config/secret}
            - {name: failures, mountPath: /failures}
      containers:
        - name: follow
          image: localhost/spillway:latest
          imagePullPolicy: IfNotPresent
          args: [follow]
          securityContext:
            privileged: true
          env: *environment
          volumeMounts: *mounts
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          readinessProbe:
            httpGet: {path: /metrics, port: 7461}
            timeoutSeconds: 5
      volumes:
        - name: host
          hostPath: {path: /}
        - name: settings
          configMap: {name: spillway}
        - name: secret
          secret: {secretName: spillway, defaultMode: 0400}
        - name: failures
          emptyDir: {}
