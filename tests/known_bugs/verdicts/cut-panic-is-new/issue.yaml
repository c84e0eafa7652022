gravity: 3
kind: false failure
summary: "A panic whose stack a fault cuts off has another signature than the whole one, so under --known a known bug comes up as new until each of its forms is listed."
