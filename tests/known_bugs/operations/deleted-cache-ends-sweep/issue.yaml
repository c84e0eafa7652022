gravity: 3
kind: false failure
summary: "Deleting a store's cache/, which is \"safe at any time\", now and then ends a running sweep with exit 4."
