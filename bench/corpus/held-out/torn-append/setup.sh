. ./common.sh
compile queue
