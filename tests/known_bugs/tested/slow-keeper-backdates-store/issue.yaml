gravity: 2
kind: lost data
summary: "A store that falls idle while a single keeper's date is behind keeps that date, so once the clock is right, setting the retention deletes results that are seconds old."
