# Judging by a contract
