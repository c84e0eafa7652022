gravity: 2
kind: lost data
summary: "With both the journal and the definition damaged, sweep SCENARIO --verify fails each time and advises itself, and no intact run can be fetched."
