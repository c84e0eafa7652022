// What `tidelock explain` has found: how likely the failure is from each time, and what decided it.

function oddsPlot({ odds, turning_point, conclusion, failure }) {
  const [width, height, left, bottom] = [900, 170, 44, 22];
  const end = Math.max(failure.at_ns ?? data.ended_ns, 1);
  const x = (ns) => left + ((width - left - 30) * ns) / end;
  const y = (share) => 18 + (height - bottom - 18) * (1 - share);
  const points = odds.filter((it) => it.runs > 0).map((it) => ({ ...it, x: x(it.at_ns), y: y(it.failures / it.runs) }));
  const marker = (ns, name, anchor) => [
    svg("line", { class: "rule", x1: x(ns), x2: x(ns), y1: y(1), y2: y(0) }),
    svg("text", { x: x(ns), y: anchor === "end" ? height - 6 : 11, "text-anchor": anchor }, `${name}, ${seconds(ns)}`),
  ];
  return points.length > 0 && svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "The odds of the failure" },
    [0, 0.5, 1].map((share) => [
      svg("line", { class: "rule", x1: left, x2: x(end), y1: y(share), y2: y(share) }),
      svg("text", { x: left - 6, y: y(share) + 4, "text-anchor": "end" }, `${100 * share}%`),
    ]),
    turning_point && marker(turning_point[0], conclusion === "shown" ? "turning point" : "likeliest turning point", "middle"),
    marker(end, "failure", "end"),
    svg("g", { class: "failed" },
      svg("polyline", { class: "line", points: points.map((it) => `${it.x},${it.y}`).join(" ") }),
      points.map((it) => svg("circle", { class: "area", cx: it.x, cy: it.y, r: 3.5 },
        svg("title", {}, `${it.failures} of ${it.runs} from ${seconds(it.at_ns)}`)))));
}

function explanationSection(explanation) {
  const { steps, place, failure } = explanation;
  const sampled = explanation.odds.filter((it) => it.runs > 0);
  return section("explanation", "When it went wrong",
    note("How often ", html("code", {}, harmless(failure.signature)), " happens", failure.host && ` on ${failure.host}`,
      explanation.odds_until_ns && ` by ${seconds(explanation.odds_until_ns)}`, ", with new faults and chaos from each time on."),
    oddsPlot(explanation),
    sampled.length > 0 && note("Runs that failed: ", sampled.map((it) => `${it.failures} of ${it.runs} from ${seconds(it.at_ns)}`).join("; "), "."),
    explanation.turning_point_runs > 0 && note(`The turning point rests on ${plural(explanation.turning_point_runs, "run")}.`),
    steps.length > 0 && table([
      ["Time", (step) => seconds(step.at_ns, 6), "number"],
      ["Host", ({ host }) => (hostNumbers.has(host) ? hostLink(hostNumbers.get(host)) : host)],
      ["Event", (step) => harmless(step.text)],
      ["Shown to matter", (step) => step.is_needed && "yes"],
    ], steps, { first: 12 }),
    (explanation.may_lack_fault || explanation.conclusion === "out_of_time") &&
      note("Time ran out, so the failure may need more than is shown here. Run ", html("code", {}, "explain"), " with more ", html("code", {}, "--core-time"), "."),
    place && command(`tidelock debug ${quoted(data.folder)} --host ${quoted(place.host)} --at ${place.at_ns}ns`));
}
