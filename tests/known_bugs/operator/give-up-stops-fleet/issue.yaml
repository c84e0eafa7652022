gravity: 3
kind: hang
summary: "Restarting the keeper that had --without c with --give-up c, as the manual says, stops the whole fleet, which waits for ever for c."
