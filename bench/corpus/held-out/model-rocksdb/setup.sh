. ./common.sh
compile store
