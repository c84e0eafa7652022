gravity: 2
kind: wrong answer
summary: "If a seed that a sick checker failed and a mended one passed loses its copies, fleet status calls it nondeterministic and the fleet whole, while results calls it lost."
