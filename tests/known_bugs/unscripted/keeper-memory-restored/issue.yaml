gravity: 3
kind: lost data
summary: "A keeper whose memory is restored with no clock to show it, beside one that lags, can deny a confirmed fact."
