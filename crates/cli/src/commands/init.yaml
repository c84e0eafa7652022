# yaml-language-server: $schema=tidelock.schema.json
#
# Three clients ask a server for its name, through partitions. Both are a few lines of Perl here,
# so that this runs nearly anywhere. Put your own programs in their place.

general:
  date: TODAY # what the hosts' clocks read at the start, in UTC
  stop_time: 5 min # virtual time: waiting costs nothing
  quiet_period: 4 min # no faults for this long before the end

hosts:
  server: # also its DNS name
    latency: 10ms
    processes:
      - path: perl # absolute, relative to this file (./server), or a name in /usr/bin and the like
        args:
          - -MIO::Socket
          - -e
          - |
            $listener = IO::Socket::INET->new(LocalPort => 7000, Listen => 9) or die;
            while ($client = $listener->accept) { print $client "server\n"; close $client }
        environment: {} # PATH and HOME are set, and none of your own variables is inherited
        expected_final_state: running # without this, it must exit with 0

  client:
    count: 3 # client0, client1 and client2
    latency: 5ms..100ms # a range is drawn from the seed
    bandwidth: 10Mbit
    processes:
      - path: perl
        args:
          - -MIO::Socket
          - -e
          - |
            sleep 1 until $server = IO::Socket::INET->new(PeerAddr => "server:7000", Timeout => 2);
            print "{name} reached ", <$server>;
        start_time: 1s..30s

faults:
  - { do: partition, every: 10s, for: 1s..10s, pick: 1 }

checks:
  - { must_print: reached server, hosts: client, by: 3 min }
