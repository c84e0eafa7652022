#!/bin/sh
# certificates.sh NAME=ADDRESS...
# Makes an authority in this folder, unless there is one, and NAME.pem and NAME.key for each server.
# A server's certificate does for the store and for the queue. Clients need only ca.pem.
set -eu
umask 077
new_key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
[ -e ca.pem ] || openssl req -x509 $new_key -days 3650 -subj /CN=tidelock -keyout ca.key -out ca.pem
for server; do
    name=${server%=*}
    openssl req -x509 $new_key -days 825 -subj "/CN=$name" -keyout "$name.key" -out "$name.pem" \
        -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:false \
        -addext "subjectAltName=DNS:$name,IP:${server#*=}" -addext extendedKeyUsage=serverAuth,clientAuth
done
chmod a+r ./*.pem
