gravity: 2
kind: false failure
summary: "`mkdir data 2>/dev/null || exit 1` on a full disk is in doubt."
