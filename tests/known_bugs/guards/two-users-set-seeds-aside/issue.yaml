gravity: 2
kind: false failure
summary: "Two users who sweep into one team folder at once get healthy seeds set aside with \"Permission denied\", since each replaces the other's mode-600 files in the store's cache."
