. ./common.sh
compile replica
