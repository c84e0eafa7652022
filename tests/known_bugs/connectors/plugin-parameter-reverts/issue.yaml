gravity: 2
kind: false pass
summary: "A pytest parameter from a variable silently has its default inside if it has a repr like <Config x>, has __slots__ or is a partial, so the wrong mode is tested and passes."
