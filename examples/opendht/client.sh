#!/bin/sh
# Joins the network, and types a command into dhtnode for each of 20 keys: `put` stores a value, and `get` looks it up.
{
    sleep 10
    for key in $(seq 20); do
        if [ "$1" = put ]; then echo "p key$key value$key"; else echo "g key$key"; fi
        sleep 3
    done
    # At the end of its input dhtnode would shut down, and that can hang. See journal/population.md.
    sleep infinity
} | dhtnode --bootstrap boot0:4222
