// A comparison: each variant's differences from the first, and the distributions of all.

// The interval against a line at zero. Each row has its own scale.
function intervalMark({ difference, low, high, verdict }) {
  if (low === null || high === null) return "";
  const x = (value) => 60 + (55 * value) / (Math.max(Math.abs(low), Math.abs(high)) || 1);
  return svg("svg", { viewBox: "0 0 120 16", style: "width: 120px", class: verdict === "no_difference_shown" ? "faint" : "accent" },
    svg("line", { class: "rule", x1: 60, x2: 60, y1: 0, y2: 16 }),
    svg("line", { class: "line", x1: x(low), x2: x(high), y1: 8, y2: 8 }),
    svg("circle", { class: "area", cx: x(difference), cy: 8, r: 3 }));
}

const remaining = [...data.differences];

function differenceTable([head, ...rows]) {
  const columns = head.map((name, place) =>
    [harmless(name), ([cells]) => harmless(cells[place]), place > 0 && place < head.length - 1 ? "number" : ""]);
  return table([...columns, ["", ([, difference]) => intervalMark(difference)]],
    rows.map((cells) => [cells, remaining.shift()]), { first: rows.length });
}

function distributionsOf({ name }) {
  const plots = data.plots.map((own) => own.find((plot) => plot.name === name) ?? { curve: [], remarks: [] });
  return html("div", {}, html("h3", {}, harmless(name)), distribution(plots),
    plots.map((plot, place) => plot.remarks.length > 0 && note(`${harmless(data.labels[place])}: ${plot.remarks.join("; ")}`)));
}

document.title = data.labels.join(" against ");
document.body.append(
  html("section", { id: "differences" }, html("h1", {}, harmless(document.title)), note(data.method),
    data.notes.map((text) => html("p", { class: "failed" }, harmless(text))), data.tables.map(differenceTable)),
  section("measures", "The samples of all seeds",
    html("p", { class: "controls" }, data.labels.map((label, place) =>
      html("span", {}, html("i", { class: `swatch ${CURVE_COLOURS[place % CURVE_COLOURS.length]}` }), harmless(label)))),
    html("div", { class: "halves" }, data.plots[0].map(distributionsOf))));
