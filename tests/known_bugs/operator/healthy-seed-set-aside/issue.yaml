gravity: 3
kind: false failure
summary: "If five workers in a row are killed from outside while they run one seed, and none at any other time, that seed is set aside until `--retry`."
