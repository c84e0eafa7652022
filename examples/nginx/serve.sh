#!/bin/sh
set -e
mkdir site
seq 100000 > site/numbers
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=web \
    -keyout key.pem -out site/certificate.pem
cp ../../../nginx.conf .
exec nginx -p "$PWD" -c nginx.conf
