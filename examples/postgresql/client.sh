#!/bin/sh
set -e
export PATH="$(echo /usr/lib/postgresql/*/bin | tr ' ' :):$PATH"
until pg_isready --quiet; do sleep 1; done
pgbench --initialize --quiet
pgbench --client 8 --jobs 2 --transactions 100

sleep 70
psql --tuples-only --no-align --command "
    select format('%s transactions, and the books balance: %s', count(*),
                  sum(delta) = (select sum(abalance) from pgbench_accounts))
    from pgbench_history"
