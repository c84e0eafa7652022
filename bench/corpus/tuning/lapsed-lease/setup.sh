. ./common.sh
[ "$FIXED" = 0 ] || sed -i 's/args: /&--fixed /' scenario.yaml
