gravity: 2
kind: false failure
summary: "An init container that copies the image's folder into a volume, which the main container mounts over that folder, sees the empty volume there too, so the pod never starts."
