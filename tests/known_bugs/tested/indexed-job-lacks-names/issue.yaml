gravity: 2
kind: false failure
summary: "The pods of an imported Indexed Job can't be found as JOB-INDEX.SERVICE, so Kubernetes's documented pattern for pod-to-pod traffic fails, with no word from import."
