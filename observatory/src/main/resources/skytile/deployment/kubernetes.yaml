# The nodes of a skytile cluster. This file is yours to edit: set the image, the cores and the disk.
# kustomization.yaml adds the namespace, the number of nodes and their secrets.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skytile
spec:
  serviceName: skytile
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  # Under that policy a rolling update deletes a pod though another is down. So pods are replaced
  # by evicting them, which the disruption budget allows only while all others are ready.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: skytile}
  template:
    metadata:
      labels: {app.kubernetes.io/name: skytile}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: skytile}
      containers:
        - name: node
          image: skytile:@VERSION@
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          # The order to found lies on the disk and is obeyed once, so a disk that comes back empty
          # is never taken for a new survey.
          command:
            - sh
            - -ec
            - |
              settings=/etc/skytile/$POD/node.properties
              if [ -e /var/lib/skytile/found ]; then
                rm /var/lib/skytile/found
                skytile cluster found --settings "$settings"
              fi
              exec skytile node --settings "$settings"
          ports:
            - {name: https, containerPort: 7400}
          resources:
            # The node's memory-mib, and as much again for the page cache.
            requests: {cpu: "4", memory: 8Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 15
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 15
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 15
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/skytile}
            - {name: plan, mountPath: /etc/skytile, readOnly: true}
            - {name: marks, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: plan
          secret: {secretName: skytile, defaultMode: 288} # 0440
        # It outlives a container and not its pod, so a new pod counts as a machine that rebooted.
        # Never keep the marks with the data: they are what shows that a disk was rolled back.
        - name: marks
          emptyDir: {medium: Memory}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
# Gives each node its name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: skytile
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: skytile}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: skytile
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: skytile}
