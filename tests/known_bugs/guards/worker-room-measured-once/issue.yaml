gravity: 1
kind: false failure
summary: "A worker measures its spare memory only at its start, so if another program had it just then, the idle worker refuses sweeps for life and the submitter exits with 4."
