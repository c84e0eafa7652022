gravity: 2
kind: false failure
summary: "A plain pytest parameter from a set variable fails a correct test with 'not found', since the value is in its id."
