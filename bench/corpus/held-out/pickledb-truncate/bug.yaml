# pickleDB 0.9.2 saves by truncating its file and writing it again, so a crash or a full disk at that moment loses every key.
# Control: 1.3.2, which writes another file and renames it.
origin: real
signature: 'the settings survive'
may_fail: [box]
