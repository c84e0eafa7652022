. ./common.sh
compile transactions
