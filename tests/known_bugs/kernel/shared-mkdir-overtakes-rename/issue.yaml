gravity: 2
kind: false failure
summary: "In a shared volume a new folder, mode or owner outlasts a power cut that takes back earlier changes, so a program that relies on their order is blamed."
