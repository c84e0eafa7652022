. ./common.sh
compile ladder
