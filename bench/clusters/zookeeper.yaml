# Three ZooKeeper servers, of which one at a time may fail, while a client creates nodes.
general: { stop_time: 2 min, faults_after: zk, stop_after: client }
host_option_defaults: { latency: 1ms..5ms, cpus: 2 }
chaos: { may_fail: [zk], failures: [network, crashes, restarts, pauses], longest_outage: 5s, between: 4s..40s }
hosts:
  zk:
    count: 3
    allow: [{ report: java.lang.NullPointerException }]    # half of the seeds log one, and a hunt would only make those again
    files:
      data/myid: { text: '{index+1}' }
      zoo.cfg:
        text: |
          tickTime=2000
          initLimit=10
          syncLimit=5
          dataDir=data
          clientPort=2181
          admin.enableServer=false
          {each:zk:\n:server.{index+1}={name}:2888:3888}
    processes:
      - path: java
        args: -Xmx256m -Dzookeeper.preAllocSize=1024 -cp /usr/share/java/zookeeper.jar:/usr/share/java/slf4j-simple.jar
          org.apache.zookeeper.server.quorum.QuorumPeerMain zoo.cfg
        ready: { prints: 'Peer state changed: \w+ - broadcast' }
        expected_final_state: running
  client:
    processes: [{ path: python3, args: '/scenario/client.py zookeeper {names:zk}', start_time: 4s, after: zk }]
