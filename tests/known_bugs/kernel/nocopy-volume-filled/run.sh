#!/bin/bash
# What goes wrong: `nocopy` is left out, as the import says, so nginx's image fills the volume and web lacks its own files.
# A way round: give nginx `depends_on: [web]`.
. "$(dirname "$0")/../lib/common.sh"
. "$here/../lib/images.sh"

image nginx html/index.html
image web www/app.js
try() {
    compose "$1" <<G
services:
  nginx: { image: nginx, volumes: ['static:/html:nocopy'], depends_on: [$2], command: [/bin/sh, -c, ':'] }
  web: { image: web, volumes: ['static:/www'], command: [/bin/sh, -c, 'test -e /www/app.js || exit 7'] }
volumes: { static: {} }
G
}
try control web
[ $status = 0 ] || unsure "the control exited with $status"
try plain ''
[ $status = 0 ] && gone "web has its files"
grep -q 'exited with 7' <<< "$said" && bug "web lacks its files"
unsure "exit $status"
