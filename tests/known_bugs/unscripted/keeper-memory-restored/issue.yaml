gravity: 3
kind: lost data
summary: "A keeper whose memory is restored with no clock to show it, beside one that lags, can deny a confirmed fact."
no_fix: "A restore that no clock shows looks like a pause. To survive f dead and r restored keepers takes 2f+r+1 of them, so three that survive a death can't also survive that. The fact is denied for a time, and not destroyed."
