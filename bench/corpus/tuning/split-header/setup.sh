. ./common.sh
compile feed
