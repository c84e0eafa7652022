gravity: 2
kind: false failure
summary: "With one host in may_fail and longest_outage 2s, chaos joins outages without a gap for up to 47 s, so a correct client that retries for 10 s is blamed, while a passing hunt says that no outage over 2 s was tried."
