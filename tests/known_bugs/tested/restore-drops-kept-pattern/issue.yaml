gravity: 2
kind: lost data
summary: "A --keep that was confirmed together with a shorter age is dropped in silence after a restore, though shelves and the owner hold its receipt, so setting the same age again deletes the kept store."
