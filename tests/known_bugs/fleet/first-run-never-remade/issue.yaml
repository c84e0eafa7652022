gravity: 3
kind: hang
summary: "If a submitter got Ctrl-C between its first run and its order, that run is never made again once lost, and the whole fleet stays NOT whole."
