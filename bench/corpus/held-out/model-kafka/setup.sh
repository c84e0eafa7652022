. ./common.sh
compile broker
