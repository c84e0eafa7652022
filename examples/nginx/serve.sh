#!/bin/sh
set -e
mkdir site
seq 100000 > site/numbers
# The calendar starts in 2000, so the certificate is made here.
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=web \
    -keyout key.pem -out site/certificate.pem
cp ../../../nginx.conf .
exec nginx -p "$PWD" -c nginx.conf
