# Seven nodes of a chain that is already running. See "Run on Kubernetes" in docs/runbook.md.
#
# No cluster has run this. It passes the API's schema, and a test runs its commands and probes as processes.

# The pods' own names, such as kestrel-0.kestrel.
apiVersion: v1
kind: Service
metadata: {name: kestrel}
spec:
  clusterIP: None
  # A node becomes ready only once it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: kestrel}
  ports:
    - {name: mesh, port: 9001}
    - {name: state, port: 9002}
---
# The clients' first URL. It leaves out pods that are stopping or whose machine is dead.
apiVersion: v1
kind: Service
metadata: {name: kestrel-ready}
spec:
  selector: {app: kestrel}
  ports:
    - {name: api, port: 9000}
---
# Their second URL.
apiVersion: v1
kind: Service
metadata: {name: kestrel-api}
spec:
  # Readiness says whether the next pod may be replaced. An unready pod may answer well, and in a halt
  # all are unready. Clients try again past a pod that refuses or is dead.
  publishNotReadyAddresses: true
  selector: {app: kestrel}
  ports:
    - {name: api, port: 9000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kestrel}
spec:
  # Readiness leaves enough copies of the state and the history for the loss of one more disk.
  maxUnavailable: 1
  selector: {matchLabels: {app: kestrel}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kestrel}
spec:
  serviceName: kestrel
  replicas: 7
  # No validator is ready without a quorum, so none may wait for the one before it to start.
  podManagementPolicy: Parallel
  # A rolling update would stop a pod although others are down, and ignores the budget above.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: kestrel}}
  template:
    metadata:
      labels: {app: kestrel}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 900
        runAsGroup: 900
        fsGroup: 900
        # Otherwise each start would open node.key to the group, and the node would refuse it.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: kestrel}}
      initContainers:
        - name: init
          image: kestrel
          args:
            - init
            - --if-missing
            - --genesis=/etc/kestrel/chain/genesis.json
            - --key=/etc/kestrel/keys/$(POD_NAME)
            - --host=$(POD_NAME).kestrel
            - --listen-api=0.0.0.0
            - --listen-operators=0.0.0.0:9090
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # Without archives, 15,000 transfers a second fill the volume in under three days.
            - {name: KESTREL_ARCHIVE, valueFrom: {secretKeyRef: {name: kestrel-archive, key: KESTREL_ARCHIVE, optional: true}}}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: home, mountPath: /var/lib/kestrel}
            - {name: data, mountPath: /var/lib/kestrel/data}
            - {name: marks, mountPath: /run/kestrel}
            - {name: chain, mountPath: /etc/kestrel/chain}
            - {name: keys, mountPath: /etc/kestrel/keys}
      containers:
        - name: kestrel
          image: kestrel
          args:
            - run
          ports:
            - {name: api, containerPort: 9000}
            - {name: mesh, containerPort: 9001}
            - {name: state, containerPort: 9002}
            # For Prometheus too. Let a NetworkPolicy keep clients from it.
            - {name: operators, containerPort: 9090}
          readinessProbe:
            httpGet: {path: /health/ready, port: operators}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /health/live, port: operators}
            timeoutSeconds: 10
            failureThreshold: 6
          # For 20 million accounts and 3,000 transfers a second. The node sizes its memory by the limit.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: *confined
          volumeMounts:
            - {name: home, mountPath: /var/lib/kestrel}
            - {name: data, mountPath: /var/lib/kestrel/data}
            - {name: marks, mountPath: /run/kestrel}
            - {name: archive, mountPath: /etc/kestrel/archive}
      volumes:
        # For the mark in memory. It outlives a container. To the node, a new pod is a reboot.
        - {name: marks, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: chain, configMap: {name: kestrel-chain}}
        # The mode is 0440.
        - {name: keys, secret: {secretName: kestrel-keys, defaultMode: 288}}
        - {name: archive, secret: {secretName: kestrel-archive, defaultMode: 288, optional: true}}
  # Before Kubernetes 1.32, fsGroup may not apply to ReadWriteOncePod. The node locks its home itself.
  volumeClaimTemplates:
    # It keeps the settings and a recent checkpoint when the data is replaced.
    - metadata: {name: home}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 500Gi}}
