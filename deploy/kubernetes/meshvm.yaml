# Needs the Secret meshvm-credentials and the image of deploy/Dockerfile; see docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: meshvm
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: meshvm}
  ports: [{name: meshvm, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: meshvm
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: meshvm}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: meshvm
spec:
  serviceName: meshvm
  replicas: 3
  podManagementPolicy: Parallel
  # A RollingUpdate would not ask `meshvm node ok-to-stop`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: meshvm}
  template:
    metadata:
      labels: {app: meshvm}
    spec:
      terminationGracePeriodSeconds: 60
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: meshvm}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # DoNotSchedule would leave every pod pending in a Kubernetes cluster without zones.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: meshvm}
      containers:
        - name: meshvm
          # Use the tag of one release. To upgrade, change it, delete one pod at a time, and run `meshvm cluster upgrade`.
          image: meshvm:latest
          # `kubectl describe pod` then shows why a node has exited, as one with an outdated image does.
          terminationMessagePolicy: FallbackToLogsOnError
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            # Kubernetes 1.35 and later copy this label from the pod's host.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: MESHVM_ADDRESS, value: "localhost:7400"}
            - {name: MESHVM_CREDENTIALS, value: /etc/meshvm/credentials}
            - {name: MESHVM_LOG_FORMAT, value: json}
          command:
            - sh
            - -c
            # The first three pods found the cluster, and later ones join it. --peers and --shards never change.
            - |
              suffix=meshvm.$NAMESPACE.svc:7400
              founders=meshvm-0.$suffix,meshvm-1.$suffix,meshvm-2.$suffix
              if [ "${POD_NAME##*-}" -lt 3 ]; then set -- --peers "$founders" --shards 48; else set -- --join "$founders"; fi
              if [ -n "$ZONE" ]; then set -- "$@" --failure-domain "$ZONE"; fi
              exec meshvm node start --data-dir /var/lib/meshvm/node --listen 0.0.0.0:7400 \
                  --advertise "$POD_NAME.$suffix" --memory-budget 1GiB --exclusive-volumes "$@"
          ports: [{name: meshvm, containerPort: 7400}]
          # A node opens its port after it has replayed its log.
          startupProbe:
            httpGet: {path: /healthz, port: meshvm, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: meshvm, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: meshvm, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/meshvm}
            - {name: credentials, mountPath: /etc/meshvm/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: credentials, secret: {secretName: meshvm-credentials, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
