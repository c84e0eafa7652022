gravity: 2
kind: waste
summary: "Adding and deleting routes costs time in proportion to the table: 120,000 routes take 45 times the CPU of as many requests on a small table."
