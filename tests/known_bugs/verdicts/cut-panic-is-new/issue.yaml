gravity: 3
kind: false failure
summary: "A panic whose stack a fault cuts off has another signature than the whole one, so under --known a known bug comes up as new until each of its forms is listed."
tried: "A new bug with the same first line, at another place, leaves the same trace when it is cut off there. To call it known would be a false pass."
