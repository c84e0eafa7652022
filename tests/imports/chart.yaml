{ apiVersion: v1, kind: ConfigMap, metadata: { name: settings }, data: { text: hello } }
---
{ apiVersion: v1, kind: Service, metadata: { name: web }, spec: { selector: { app: web }, ports: [{ name: http, port: 80, targetPort: http }] } }
---
apiVersion: v1
kind: Service
metadata: { name: peers }
spec: { clusterIP: None, publishNotReadyAddresses: true, selector: { app: kv } }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: web }
spec:
  selector: { matchLabels: { app: web } }
  template:
    metadata: { labels: { app: web } }
    spec:
      volumes: [{ name: site, emptyDir: {}, persistentVolumeClaim: null }, { name: settings, configMap: { name: settings } }]
      initContainers:
        - name: prepare
          image: tools
          command: [sh, -ec, 'cd /made; mkdir -p folder empty; cat /settings/text > folder/index.html; ls ../settings']
          volumeMounts: [{ name: site, mountPath: /made }, { name: settings, mountPath: /settings }]
        - name: proxy
          image: tools
          restartPolicy: Always
          command: [sleep, '9999']
          lifecycle: { postStart: { exec: { command: [sh, -c, 'sleep 1; touch /site/hooked'] } } }
          readinessProbe: { httpGet: { port: 8080, path: /folder }, periodSeconds: 5 }
          volumeMounts: [{ name: site, mountPath: /site }]
      containers:
        - name: web
          image: tools
          command: [sh, -ec, 'cat /site/hooked; grep hello /etc/page; sleep 10; exec busybox httpd -f -p 8080 -h /site']
          ports: [{ name: http, containerPort: 8080 }]
          startupProbe: { tcpSocket: { port: http }, periodSeconds: 1, failureThreshold: 30 }
          livenessProbe: { tcpSocket: { port: http } }
          volumeMounts: [{ name: site, mountPath: /site }, { name: site, mountPath: /etc/page, subPath: folder/index.html }]
---
# It is behind the Service too, and is ready only at first.
apiVersion: apps/v1
kind: Deployment
metadata: { name: a-name-that-has-all-the-sixty-three-characters-that-labels-hold }
spec:
  template:
    metadata: { labels: { app: web } }
    spec:
      containers:
        - name: idle
          image: tools
          command: [sh, -c, 'touch /ready; sleep 11; busybox rm /ready; sleep 9999']
          ports: [{ name: http, containerPort: 8080 }]
          readinessProbe: { exec: { command: [cat, /ready] }, failureThreshold: 1 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: kv }
spec:
  serviceName: peers
  replicas: 2
  podManagementPolicy: Parallel
  volumeClaimTemplates: [{ metadata: { name: data } }]
  template:
    metadata: { labels: { app: kv } }
    spec:
      containers:
        - name: kv
          image: tools
          resources: { limits: { memory: 64Mi } }
          securityContext: { readOnlyRootFilesystem: false }
          command:
            - sh
            - -ec
            - mkdir /run/lock; mkdir -p /data; cd /data; [ -s id ] || busybox date > id; busybox sync; exec busybox httpd -f
          readinessProbe: { exec: { command: [wget, -qO-, 'http://kv-0.peers/id', 'http://kv-1.peers/id'] } }
          volumeMounts: [{ name: data, mountPath: /data }]
---
apiVersion: batch/v1
kind: Job
metadata: { generateName: job- }
spec: { backoffLimit: 0, template: { spec: { restartPolicy: Never, containers: [{ name: job, image: tools, command: [id] }] } } }
---
apiVersion: batch/v1
kind: Job
metadata: { generateName: job- }
spec: { backoffLimit: 0, template: { spec: { restartPolicy: Never, containers: [{ name: job, image: tools, command: [ls] }] } } }
---
apiVersion: v1
kind: Pod
metadata: { name: check, labels: { app: web }, annotations: { helm.sh/hook: test } }
spec:
  restartPolicy: Never
  containers:
    - name: check
      image: tools
      command:
        - sh
        - -ec
        - |
          test `busybox date +%M%S` -ge 40
          for try in 1 2 3 4 5 6; do wget -qO- http://web/folder/; done
          id=`wget -qO- http://kv-0.peers/id`
          sleep 180
          test "$id" = "`wget -qO- http://kv-0.peers/id`"
          wget -qO- http://$(WEB_PORT_80_TCP_ADDR):$(WEB_SERVICE_PORT_HTTP)/folder/
---
apiVersion: v1
kind: Pod
metadata: { name: a-pause, annotations: { helm.sh/hook: test } }
spec: { restartPolicy: Never, containers: [{ name: pause, image: tools, command: [sleep, '30'] }] }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: web }
spec:
  podSelector: { matchExpressions: [{ key: app, operator: In, values: [web] }] }
  ingress: [{ from: [{ podSelector: { matchLabels: { "app": web } } }], ports: [{ protocol: TCP, port: http }] }]
  egress: [{ to: [{ podSelector: {} }] }, { to: [{ namespaceSelector: {} }], ports: [{ protocol: UDP, port: 53 }] }]
