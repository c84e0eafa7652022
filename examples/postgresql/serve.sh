#!/bin/sh
set -e
export PATH="$(echo /usr/lib/postgresql/*/bin | tr ' ' :):$PATH"
if [ ! -d data ]; then
    initdb --auth trust data
    echo "host all all all trust" >> data/pg_hba.conf
    sync data/pg_hba.conf
fi
exec postgres -D data -c listen_addresses='*' -c unix_socket_directories=/tmp
