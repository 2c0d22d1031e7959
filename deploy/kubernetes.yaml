# Seven nodes in the namespace stripeseal. docs/kubernetes.md has the steps, and the values to adjust.
apiVersion: v1
kind: ConfigMap
metadata:
  name: stripeseal
data:
  node.toml: |
    join_token_file = "/run/stripeseal/token"
    listen_address = "0.0.0.0:7400"
    s3_address = "0.0.0.0:7401"
    directory = "/var/lib/stripeseal/node"

    [[capacity_disk]]
    path = "/mnt/disk-0/chunks"
    size = "15TB"
    # A pod never starts without its volumes.
    may_format = true
---
# Gives each node the name in its join token. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: stripeseal}
  ports:
    - {name: rpc, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: s3
spec:
  selector: {app.kubernetes.io/name: stripeseal}
  ports:
    - {name: s3, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stripeseal
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: stripeseal}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stripeseal
spec:
  serviceName: nodes
  replicas: 7
  # No node is ready before a quorum runs.
  podManagementPolicy: Parallel
  # A node is ready before it has caught up, so only `stripeseal node check-stop` tells when the next may stop.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: stripeseal}
  template:
    metadata:
      labels: {app.kubernetes.io/name: stripeseal}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 100
      # The store counts each node as one failure.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: stripeseal}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: stripeseal:VERSION
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: rpc, containerPort: 7400}
            - {name: s3, containerPort: 7401}
          # The node sizes its cache to fit the memory limit. A processor limit would stall its quorums.
          resources:
            requests: {cpu: "3", memory: 10Gi}
            limits: {memory: 10Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # There is no liveness probe: a node restarts itself after a failure, and the others avoid one that hangs.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: s3, path: /_stripeseal/ready}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          volumeMounts:
            - {name: config, mountPath: /etc/stripeseal, readOnly: true}
            # Each pod sees only its own token.
            - {name: tokens, mountPath: /run/stripeseal/token, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: ssd, mountPath: /var/lib/stripeseal}
            - {name: disk-0, mountPath: /mnt/disk-0}
      volumes:
        - name: config
          configMap: {name: stripeseal}
        - name: tokens
          secret: {secretName: stripeseal-tokens, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: ssd}
      spec:
        storageClassName: local-ssd
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 400G}
    - metadata: {name: disk-0}
      spec:
        storageClassName: local-hdd
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 15500G}
