gravity: 2
kind: false failure
summary: "An installed file that is read and changed at all is charged whole to disk_size, so one row inserted in a seeded 8 MB SQLite database fills a free 4 MiB."
