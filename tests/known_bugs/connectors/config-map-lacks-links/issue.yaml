gravity: 2
kind: false pass
summary: "A mounted ConfigMap has plain files where the kubelet has links into ..data, so the well-known cp -r mistake passes with no word."
