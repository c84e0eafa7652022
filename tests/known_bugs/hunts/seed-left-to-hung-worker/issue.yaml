gravity: 2
kind: hang
summary: "With one of two workers on a hung disk, a seed whose run was killed once on the other is never made, and the sweep waits beside the idle healthy worker."
