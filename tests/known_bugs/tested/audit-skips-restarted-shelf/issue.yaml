gravity: 1
kind: wrong answer
summary: "If a shelf restarts during fleet audit, its copies are passed over, and the audit exits with 0 and calls the fleet whole with rotten copies unread."
