gravity: 3
kind: false failure
summary: "If five workers in a row are killed from outside while they run one seed, and none at any other time, that seed is set aside until `--retry`."
no_fix: "A seed that kills its workers leaves the same records, so to outlast more deaths would let such a seed take as many machines. The seed is named, and no answer is wrong."
