// A lane for each host. It is drawn by columns of pixels, so its cost doesn't grow with the number of faults.

// Each look has a name, and the top and the height of its band in the lane.
const LOOKS = {
  up: ["up", 5, 12], starting: ["not ready", 5, 12], paused: ["paused", 5, 12], down: ["down", 5, 12],
  cut_off: ["cut off", 8, 6], parted: ["larger side of a partition", 10.4, 1.2], disturbed: ["other faults", 1, 3],
  ok: ["operation succeeds", 18, 3], fail: ["fails", 18, 3], info: ["outcome unknown", 18, 3],
};
const LANES_A_PAGE = 24;
// Darker shades hold for more of a column's time. Even the briefest span gets the lightest.
const SHADES = [0.3, 0.5, 0.75, 1];

// Returns the share of each column's time that the spans hold, for the columns that they touch.
function columnsOf(spans) {
  const shares = new Map();
  for (const [start, length, percent] of spans) {
    const [left, right] = [timeX(start) - PLOT.left, timeX(start + length) - PLOT.left];
    const end = Math.min(PLOT.width, Math.max(Math.ceil(right), Math.floor(left) + 1));
    for (let x = Math.max(0, Math.floor(left)); x < end; x++) {
      shares.set(x, (shares.get(x) ?? 1e-6) + ((Math.min(right, x + 1) - Math.max(left, x)) * percent) / 100);
    }
  }
  return shares;
}

// For each column, the mean share of its time for which the hosts have that look. Of a host's tracks, which may tell of one outage, the fullest counts.
function sharesOf(hosts, look) {
  const [total, own] = [new Float64Array(PLOT.width), new Float64Array(PLOT.width)];
  for (const host of hosts) {
    own.fill(0);
    for (const [, , spans] of host.lane.filter(([its]) => its === look)) {
      columnsOf(spans).forEach((share, x) => {
        total[x] += Math.max(0, share - own[x]) / hosts.length;
        own[x] = Math.max(own[x], share);
      });
    }
  }
  return total;
}

function bandOf(hosts, look, top, height) {
  const shades = Array.from(sharesOf(hosts, look), (share) => Math.ceil(Math.min(share, 1) * SHADES.length));
  const outlines = SHADES.map(() => "");
  for (let x = 0, end = 0; x < shades.length; x = end) {
    while (shades[end] === shades[x]) end++;
    if (shades[x]) outlines[shades[x] - 1] += `M${PLOT.left + x} ${top}h${end - x}v${height}h${x - end}Z`;
  }
  return outlines.map((d, shade) => d && svg("path", { class: `area band ${look}`, opacity: SHADES[shade], d }));
}

function hostLane(host, top, height) {
  const name = host.name.length > 16 ? `…${host.name.slice(-15)}` : host.name;
  return svg("g", { class: "lane", "data-host": host.name, transform: `translate(0 ${top})` },
    svg("rect", { fill: "transparent", width: PLOT.left + PLOT.width, height }),
    svg("text", { class: blamed.has(host.name) ? "failed" : "", x: 0, y: height / 2 + 3.5 }, name),
    svg("g", { transform: `scale(1 ${height / PLOT.lane})` },
      Object.entries(LOOKS).map(([look, [, ...band]]) => bandOf([host], look, ...band))));
}

function describeLane(host, ns) {
  const reach = (view.to - view.from) / PLOT.width;
  const holds = ([start, length]) => start - reach <= ns && ns <= start + length + reach;
  const texts = host.lane.filter(([, , spans]) => spans.some(holds)).map(([, text]) => text);
  return `${host.name}: ${harmless(texts.reverse().join("; ")) || "nothing runs"}`;
}

// Where they don't all fit one page, the first failure's hosts come first, then others that failed, and then those that were longest down or cut off.
function hostsInOrder() {
  const trouble = (host) => blamed.has(host.name) ? Number.MAX_VALUE : host.lane
    .filter(([look]) => ["down", "paused", "cut_off"].includes(look)).flatMap(([, , spans]) => spans)
    .reduce((sum, [, length, percent]) => sum + length * percent, 0);
  if (data.hosts.length <= LANES_A_PAGE) return data.hosts;
  const byTrouble = data.hosts.map((host) => [host, trouble(host)]).sort((a, b) => b[1] - a[1]).map(([host]) => host);
  return [...new Set([...neighbourhood.near.map((number) => data.hosts[number]), ...byTrouble])];
}

function legend() {
  const used = new Set(data.hosts.flatMap((host) => host.lane.map(([look]) => look)));
  return html("p", { class: "controls faint" }, Object.entries(LOOKS).map(([look, [name]]) =>
    used.has(look) && html("span", {}, html("i", { class: `swatch ${look}` }), name)));
}
