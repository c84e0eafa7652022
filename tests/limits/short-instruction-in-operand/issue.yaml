gravity: 3
kind: second digest
summary: "A jump into an operand can reach an instruction such as rsqrtss, whose result depends on the processor's vendor. The run then gets another digest under coverage too, which fails."
tried: "The bytes are another instruction's operand, so native code can neither patch nor trap them, and most pages have some. `execution: counted` translates them."
