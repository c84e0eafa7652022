gravity: 2
kind: hang
summary: "After two of three shelves were emptied, 9,589 lost runs took 590 s to come back, where the fleet's own check allows 300. fetch gave up at once meanwhile, and that check's judge never ended."
