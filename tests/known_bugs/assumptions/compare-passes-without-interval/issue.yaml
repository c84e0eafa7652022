gravity: 2
kind: false pass
summary: "A figure that only 6 of 20 seeds have gets an infinite interval and \"no difference shown\", so --fail-on-difference exits with 0 for a change of +4900%."
