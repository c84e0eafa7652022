gravity: 3
kind: hole
summary: "fleet revoke doesn't tell a shelf that is being retired and exits with 0, so if that shelf can't reach the keepers it goes on giving traces to the revoked plan."
