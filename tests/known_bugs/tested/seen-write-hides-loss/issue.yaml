gravity: 1
kind: false pass
summary: "no_lost_writes passes when an acknowledged write is lost and the final read shows an earlier write that timed out, even though a read had seen that one before the lost write began."
