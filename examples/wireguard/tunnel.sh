# usage: tunnel.sh NAME. Brings up wg0 with the other two hosts as its peers, and keeps it up.
set -e

private_key() { printf '%s' "$1" | openssl sha256 -binary | base64; }
public_key() { private_key "$1" | wg pubkey; }
number() { case $1 in office) echo 1 ;; home) echo 2 ;; laptop) echo 3 ;; esac; }

wireguard-go --foreground wg0 2> /dev/null &
until [ -S /var/run/wireguard/wg0.sock ]; do sleep 0.1; done
private_key "$1" | wg set wg0 private-key /dev/stdin listen-port 51820
for peer in office home laptop; do
    [ "$peer" = "$1" ] || wg set wg0 peer "$(public_key $peer)" allowed-ips "10.99.0.$(number $peer)/32" persistent-keepalive 5
done
ip address add "10.99.0.$(number "$1")/24" dev wg0
ip link set wg0 up
[ "$1" = office ] || wg set wg0 peer "$(public_key office)" endpoint office:51820
echo up

# WireGuard follows a peer that moves, unless a NAT drops its packets. So the home's name is looked up again and again.
home=$(public_key home)
while true; do
    [ "$1" = home ] || wg set wg0 peer "$home" endpoint router:51820
    sleep 10
done
