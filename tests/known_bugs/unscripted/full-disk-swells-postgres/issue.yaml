gravity: 3
kind: hang
summary: "PostgreSQL restarting on a full disk once took ten minutes and 14 GiB. Two more tries didn't repeat it."
