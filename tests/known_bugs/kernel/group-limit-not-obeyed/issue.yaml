gravity: 3
kind: false pass
summary: "A socket joins 30 IPv4 groups though igmp_max_memberships says 20; Linux gives ENOBUFS for the 21st."
