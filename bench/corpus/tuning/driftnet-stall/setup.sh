. ./common.sh
cp "$PROGRAMS/driftnet-relay" "$PROGRAMS/driftnet-client" .
[ "$FIXED" = 0 ] || sed -i 's/--credit-delay-us/--fix-stall &/' scenario.yaml
