// Marks, the hosts' lanes and traffic, over one shared axis of virtual time.

const PLOT = { left: 110, width: 985, whole: 1120, axis: 18, lane: 23, chart: 52 };

// What is shown: a stretch of time, a cursor in it, some hosts, and one page of those. Each follower draws itself anew when that changes.
const view = { from: 0, to: data.ended_ns || 1, cursor: data.focus_ns, hosts: [], firstLane: 0, followers: [] };
const changeView = (changes) => Object.assign(view, changes).followers.forEach((follow) => follow());
const timeX = (ns) => PLOT.left + (PLOT.width * (ns - view.from)) / (view.to - view.from);
const isInView = (ns) => view.from <= ns && ns <= view.to;

function axis(bottom) {
  const rough = Math.max(1, (view.to - view.from) / 10);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const ticks = Array.from({ length: 11 }, (_, place) => (Math.ceil(view.from / step) + place) * step);
  return ticks.filter(isInView).map((ns) => [
    svg("line", { class: "rule", x1: timeX(ns), x2: timeX(ns), y1: PLOT.axis, y2: bottom }),
    [11, bottom + 13].map((y) => svg("text", { class: "faint", x: timeX(ns), y, "text-anchor": "middle" }, `${ns / 1e9} s`)),
  ]);
}

const markHosts = (mark) => (mark.host === undefined ? "" :
  [hostLink(mark.host), mark.hosts > 1 && ` and ${count(mark.hosts - 1)} more`]);

const allMarks = () => data.failures.filter((failure) => failure.at_ns !== null)
  .map((failure) => ({ ...failure, kind: "failure", host: hostNumbers.get(failure.host) })).concat(data.marks);

function marksRow(name, kind, marks, top) {
  const byPixel = new Map(marks.filter((mark) => isInView(mark.at_ns)).reverse().map((mark) => [Math.round(timeX(mark.at_ns) / 2) * 2, mark]));
  return svg("g", { class: kind },
    svg("text", { x: 0, y: top + 14 }, name),
    [...byPixel].map(([x, mark]) => svg("rect", { class: "area", x: x - 1.5, y: top + 3, width: 3, height: 15 },
      svg("title", {}, `${seconds(mark.at_ns)} ${data.hosts[mark.host]?.name ?? ""} ${mark.text}`))));
}

// `values` has one for each column of pixels.
function chartOf(name, kind, values, describe, top) {
  const [peak, bottom] = [Math.max(...values), top + PLOT.chart - 4];
  const outline = Array.from(values, (value) => `V${(bottom - (value / (peak || 1)) * (PLOT.chart - 14)).toFixed(1)}h1`);
  return svg("g", { class: kind },
    svg("text", { x: 0, y: bottom - 22 }, name),
    svg("text", { x: 0, y: bottom - 8, class: "faint" }, peak ? `peak ${describe(peak)}` : "none"),
    svg("line", { class: "rule", x1: PLOT.left, x2: PLOT.left + PLOT.width, y1: bottom, y2: bottom }),
    svg("path", { class: "area", opacity: 0.65, d: `M${PLOT.left} ${bottom}${outline.join("")}V${bottom}Z` }));
}

function trafficChart([name, kind, unit, amount], top) {
  const { step_ns, steps } = data.traffic;
  const stepAt = (x) => steps[Math.floor((view.from + ((view.to - view.from) * x) / PLOT.width) / step_ns)] ?? steps.at(-1);
  const rates = Array.from({ length: PLOT.width }, (_, x) => (amount(stepAt(x)) * 1e9) / step_ns);
  return chartOf(name, kind, rates, (peak) => scaled(peak, unit), top);
}

// Returns each row of the plot as its height, and a function that draws it at some top.
function plotRows() {
  const marks = allMarks();
  const rowsOfMarks = [["Failures", "failure"], ["Faults", "fault"], ["Unclean exits", "bad_exit"], ["Clean exits", "exit"], ["Spins", "spin"]]
    .map(([name, kind]) => [name, kind, marks.filter((mark) => mark.kind === kind)])
    .filter(([, , marks]) => marks.length);
  const overviews = view.hosts.length <= LANES_A_PAGE ? [] : [["Hosts down", "down"], ["Hosts cut off", "cut_off"], ["Other faults", "disturbed"]];
  const height = PLOT.lane * (view.hosts.length <= LANES_A_PAGE / 2 ? 1.6 : 1);
  const ofAll = (share) => plural(Math.max(1, Math.round(share * view.hosts.length)), "host");
  const traffic = [
    ["Traffic", "accent", "bit/s", (step) => step.bytes * 8],
    ["Drops", "failed", "/s", (step) => step.drops],
    ["Syscalls", "screened", "/s", (step) => step.syscalls],
  ];
  return [
    ...rowsOfMarks.map((row) => [PLOT.lane, (top) => marksRow(...row, top)]),
    ...overviews.map(([name, look]) => [PLOT.chart, (top) => chartOf(name, look, sharesOf(view.hosts, look), ofAll, top)]),
    ...view.hosts.slice(view.firstLane, view.firstLane + LANES_A_PAGE).map((host) => [height, (top) => hostLane(host, top, height)]),
    ...traffic.map((chart) => [PLOT.chart, (top) => trafficChart(chart, top)]),
  ];
}

// Pointing describes a lane in `readout`, a click moves the cursor, and a drag zooms in.
function plot(readout) {
  const MIN_DRAG = 4, MIN_NANOSECONDS = 1000;
  let [bottom, anchor] = [PLOT.axis, null];
  const rows = plotRows().map(([height, draw]) => draw((bottom += height) - height));
  const selection = svg("rect", { class: "area accent", opacity: 0.2, y: PLOT.axis, height: bottom - PLOT.axis, width: 0 });
  function timeAt({ clientX, currentTarget }) {
    const box = currentTarget.getBoundingClientRect();
    const share = (((clientX - box.left) * PLOT.whole) / box.width - PLOT.left) / PLOT.width;
    return Math.round(view.from + (view.to - view.from) * Math.min(1, Math.max(0, share)));
  }
  const dragged = (event) => [anchor ?? timeAt(event), timeAt(event)].sort((a, b) => a - b);
  function onpointermove(event) {
    if (!event.buttons) anchor = null;
    const [[from, to], host] = [dragged(event), data.hosts[hostNumbers.get(event.target.closest(".lane")?.dataset.host)]];
    fill(selection, { x: timeX(from), width: timeX(to) - timeX(from) }, []);
    readout.textContent = `${seconds(timeAt(event), 6)}  ${host ? describeLane(host, timeAt(event)) : ""}`;
  }
  function onpointerup(event) {
    const [from, to] = dragged(event);
    const isDrag = timeX(to) - timeX(from) >= MIN_DRAG && to - from >= MIN_NANOSECONDS;
    changeView(isDrag ? { from, to, cursor: Math.min(to, Math.max(from, view.cursor)) } : { cursor: to });
  }
  const onpointerdown = (event) => (anchor = timeAt(event));
  const label = "Events, hosts and traffic over time";
  return svg("svg", { viewBox: `0 0 ${PLOT.whole} ${bottom + PLOT.axis}`, role: "img", "aria-label": label, onpointerdown, onpointermove, onpointerup },
    axis(bottom), rows, selection,
    isInView(view.cursor) && svg("line", { class: "line", "stroke-dasharray": "3 3", x1: timeX(view.cursor), x2: timeX(view.cursor), y1: PLOT.axis, y2: bottom }));
}

function viewButtons() {
  const { from, to, hosts, firstLane } = view;
  const button = (name, changes) => html("button", { onclick: () => changeView(changes) }, name);
  const last = Math.min(hosts.length, firstLane + LANES_A_PAGE);
  return html("span", { class: "controls" },
    to - from < data.ended_ns && [
      button("Zoom out", { from: Math.max(0, 2 * from - to), to: Math.min(data.ended_ns, 2 * to - from) }),
      button("Whole run", { from: 0, to: data.ended_ns }),
    ],
    hosts.length > LANES_A_PAGE && html("span", { class: "faint" }, `Hosts ${count(firstLane + 1)} to ${count(last)} of ${count(hosts.length)}, the worst hit first`),
    firstLane > 0 && button("Previous", { firstLane: firstLane - LANES_A_PAGE }),
    last < hosts.length && button("Next", { firstLane: last }));
}

function timelineSection() {
  const [ordered, buttons, picture] = [hostsInOrder(), html("div", {}), html("div", { class: "scrolls" })];
  const readout = html("p", { class: "readout faint" }, "Point at a lane to read it, click to move the log there, and drag to zoom in.");
  const oninput = ({ target }) => {
    const words = target.value.match(/[^\s,]+/g) ?? [""];
    const fits = (name) => words.some((word) => (hostNumbers.has(word) ? name === word : name.includes(word)));
    changeView({ hosts: ordered.filter((host) => fits(host.name)), firstLane: 0 });
  };
  view.followers.push(() => show(buttons, viewButtons()), () => show(picture, plot(readout)));
  // Among many hosts, the log is of use only if it begins with those that matter.
  const { centre, named, near } = neighbourhood;
  const isNarrowed = centre !== null || (named.length > 0 && data.hosts.length > LANES_A_PAGE);
  const hint = "Only these hosts";
  const input = html("input", { placeholder: hint, "aria-label": hint, oninput, value: isNarrowed ? near.map((number) => data.hosts[number].name).join(" ") : "" });
  const showAll = () => oninput({ target: Object.assign(input, { value: "" }) });
  oninput({ target: input });
  return section("timeline", "Timeline",
    html("div", { class: "controls" }, input, isNarrowed && html("button", { onclick: showAll }, "All hosts"), buttons),
    legend(), readout, picture,
    data.are_marks_sampled && [
      note("There were too many events to list, so the later ones are a sample. The lanes have them all, and this lists every fault:"),
      command(`tidelock trace faults ${quoted(data.folder)}`),
    ]);
}
