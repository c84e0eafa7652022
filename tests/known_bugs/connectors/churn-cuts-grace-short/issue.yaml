gravity: 1
kind: false pass
summary: "Churn's leave: stop cuts the power after half the absence, whatever grace says, so a crash late in a shutdown passes and a correct server fails."
