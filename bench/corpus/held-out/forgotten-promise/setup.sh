. ./common.sh
compile paxos
