# When a request is cancelled, the asyncio client of redis-py 4.5.1 puts its connection back in the pool with the reply still to
# come, and the next request gets that reply (CVE-2023-28858 and CVE-2023-28859).
# Control: 4.5.5.
origin: real
signature: 'users get their own pages'
may_fail: [cache]
