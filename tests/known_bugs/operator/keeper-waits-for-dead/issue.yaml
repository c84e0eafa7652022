gravity: 2
kind: hang
summary: "Of three keepers, one that restarts waits for a dead one. So do reads from two full ones whose journals differ in their last block."
tried: "A restarted disk may be an old snapshot, so to serve without the third keeper could deny a confirmed fact."
