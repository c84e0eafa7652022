. ./common.sh
compile watch
