# Three RabbitMQ nodes, of which one at a time may fail, while a client sends to a quorum queue.
general: { stop_time: 3 min, faults_after: mq, stop_after: client }
host_option_defaults: { latency: 1ms..5ms, cpus: 2 }
chaos: { may_fail: [mq], failures: [network, crashes, restarts, pauses], longest_outage: 5s, between: 20s..55s }
hosts:
  mq:
    count: 3
    environment:
      RABBITMQ_CONFIG_FILE: rabbitmq.conf
      RABBITMQ_ENABLED_PLUGINS_FILE: plugins
      RABBITMQ_MNESIA_BASE: data
      RABBITMQ_LOGS: '-'
      RABBITMQ_LOG_BASE: logs
    files:
      .erlang.cookie: { text: secret, mode: 400 }
      plugins: { text: '[rabbitmq_stomp].' }
      rabbitmq.conf:
        text: |
          loopback_users = none
          cluster_formation.peer_discovery_backend = classic_config
          {each:mq:\n:cluster_formation.classic_config.nodes.{index+1} = rabbit@{name}}
    processes:
      - path: /usr/lib/rabbitmq/bin/rabbitmq-server
        after: mq{index-1}
        ready: { port: 61613 }
        expected_final_state: running
  client:
    processes: [{ path: python3, args: '/scenario/client.py rabbitmq {names:mq}', start_time: 20s, after: mq }]
