// Measures: their figures, and the distribution of each.

const CURVE_COLOURS = ["accent", "stopped", "passed", "diverged", "failed", "screened"];

function quantity(value, unit) {
  if (unit !== "ns") return (value < 0 ? "-" : "") + scaled(Math.abs(value), unit);
  const [size, name] = [[1e9, "s"], [1e6, "ms"], [1e3, "µs"]].find(([size]) => Math.abs(value) >= size) ?? [1, "ns"];
  return `${Number((value / size).toPrecision(3))} ${name}`;
}

// One measure's cumulative distribution, with a curve for each of `plots`. Wide ranges get a logarithmic axis.
function distribution(plots) {
  const points = plots.flatMap((plot) => plot.curve);
  if (!points.length) return note("It has no sample.");
  const [width, height, left, right, top, bottom] = [520, 190, 42, 36, 8, 22];
  const least = Math.min(...points.map(([value]) => value));
  const greatest = Math.max(...points.map(([value]) => value));
  const isLogarithmic = least > 0 && greatest > 200 * least;
  const [warp, unwarp] = isLogarithmic ? [Math.log, Math.exp] : [(value) => value, (value) => value];
  const low = warp(isLogarithmic ? least : Math.min(0, least));
  const span = warp(greatest) - low || 1;
  const x = (value) => left + ((warp(value) - low) / span) * (width - left - right);
  const y = (share) => top + (1 - share) * (height - top - bottom);
  const steps = ({ curve }) => `M${x(curve[0][0])},${y(0)}` + curve.map(([value, share]) => `H${x(value).toFixed(1)}V${y(share).toFixed(1)}`).join("");
  const ticks = [0, 0.25, 0.5, 0.75, 1];
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `Distribution of ${plots[0].name}` },
    ticks.map((share) => [
      svg("line", { class: "rule", x1: left, x2: width - right, y1: y(share), y2: y(share) }),
      svg("text", { class: "faint", x: left - 6, y: y(share) + 4, "text-anchor": "end" }, `${100 * share}%`)]),
    ticks.map((share) => unwarp(low + share * span)).map((value) =>
      svg("text", { class: "faint", x: x(value), y: height - 6, "text-anchor": "middle" }, quantity(value, plots[0].unit))),
    plots.map((plot, place) => plot.curve.length > 0 &&
      svg("path", { class: `line ${CURVE_COLOURS[place % CURVE_COLOURS.length]}`, d: steps(plot) })));
}

function measuresSection(plots) {
  if (!plots.length) return "";
  const columns = plots[0].cells.map(([name], place) => [name, (plot) => plot.cells[place][1], "number"]);
  return section("measures", "Measures",
    table([["Measure", (plot) => harmless(plot.name)], ...columns], plots, { first: plots.length }),
    html("div", { class: "halves" }, plots.map((plot) => html("div", {},
      html("h3", {}, harmless(plot.name)), distribution([plot]), plot.remarks.length > 0 && note(plot.remarks.join("; "))))));
}
