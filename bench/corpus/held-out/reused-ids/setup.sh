. ./common.sh
compile ids
