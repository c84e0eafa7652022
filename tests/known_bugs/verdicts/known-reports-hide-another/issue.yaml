gravity: 3
kind: false pass
summary: "A run lists at most 16 different reports of one kind and program that name no place, so under --known 16 known ones hide a new one that follows them."
