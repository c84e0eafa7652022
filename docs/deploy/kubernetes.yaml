# Workers for a fleet. The image is debian:12-slim with the binary in /usr/local/bin.
#
#   kubectl create secret generic tidelock --from-file=worker.json
#
# The kubelet's podPidsLimit must allow a process for each simulated one.
apiVersion: apps/v1
kind: Deployment
metadata: { name: tidelock-worker }
spec:
  replicas: 100
  selector:
    matchLabels: { app: tidelock-worker }
  template:
    metadata:
      labels: { app: tidelock-worker }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "9464" }
    spec:
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      shareProcessNamespace: true # So that the guests of a run that was ended get reaped.
      securityContext: { fsGroup: 65534 }
      containers:
        - name: worker
          image: YOUR_REGISTRY/tidelock
          command: [tidelock, worker, --fleet=/plan/worker.json]
          args: [--jobs=1, --drain=100s, --cache=/cache, "--metrics=0.0.0.0:9464"]
          env: [{ name: XDG_STATE_HOME, value: /cache }] # for its receipts
          ports: [{ name: metrics, containerPort: 9464 }]
          resources:
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext: { runAsUser: 65534, allowPrivilegeEscalation: false }
          volumeMounts: [{ name: cache, mountPath: /cache }, { name: plan, mountPath: /plan }]
      volumes:
        - { name: cache, emptyDir: {} }
        - { name: plan, secret: { secretName: tidelock, defaultMode: 288 } } # 0440
