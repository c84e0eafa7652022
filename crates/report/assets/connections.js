// Connections, and a sequence diagram of the chosen one.

const endName = (end) => `${data.hosts[end.host].name}:${end.port}`;

// Time runs down the page a row for each departure and arrival, so a burst and a long silence
// both fit. Silences are named.
function sequenceDiagram({ drawn, packets }) {
  const ends = drawn.map(([host, port]) => ({ host, port }));
  const [ROW, TOP, SIDES] = [13, 36, [92, 448]];
  const times = packets.flatMap((packet) => [[packet.sent_ns, packet, "sent"], [packet.delivered_ns, packet, "delivered"]])
    .filter(([ns]) => ns !== null).sort(([a], [b]) => a - b);
  const rows = { sent: new Map(), delivered: new Map() };
  const labels = [];
  let y = TOP;
  times.forEach(([ns, packet, what], place) => {
    const silence = place > 0 ? ns - times[place - 1][0] : 0;
    if (silence >= 1e9) {
      labels.push(svg("text", { class: "stopped halo", x: 270, y: y + ROW, "text-anchor": "middle" }, `${duration(silence)} pass`));
      y += 2.5 * ROW;
    }
    rows[what].set(packet, y);
    const isLeft = (packet.from === 0) === (what === "sent");
    const at = { x: isLeft ? SIDES[0] - 6 : SIDES[1] + 6, y: y + 4, "text-anchor": isLeft ? "end" : "start" };
    labels.push(svg("text", { class: "faint", ...at }, seconds(ns, 6)));
    y += ROW;
  });
  return svg("svg", { viewBox: `0 0 540 ${y + ROW}`, role: "img", "aria-label": "The connection's packets" },
    ends.map((end, side) => [
      svg("text", { x: SIDES[side], y: 14, "text-anchor": "middle", "font-weight": 600 }, endName(end)),
      svg("line", { class: "line faint", x1: SIDES[side], x2: SIDES[side], y1: 22, y2: y + ROW }),
    ]),
    packets.map((packet) => arrow(packet, SIDES, rows.sent.get(packet), rows.delivered.get(packet))),
    labels);
}

function arrow(packet, sides, y1, delivered) {
  const x1 = sides[packet.from];
  const direction = packet.from === 0 ? 1 : -1;
  const [x2, y2] = delivered ? [sides[1 - packet.from], delivered] : [x1 + direction * 190, y1 + 6];
  const degrees = (Math.atan2(y2 - y1, x2 - x1) * 180) / Math.PI;
  const head = delivered ? "M-8 -3L0 0L-8 3" : packet.dropped ? "M-4 -4L4 4M-4 4L4 -4" : "";
  const fate = packet.dropped ? ` (${packet.dropped.replace("_", " ")})` : delivered ? "" : " (in flight)";
  return svg("g", { class: packet.dropped ? "failed" : packet.label === "ACK" ? "faint" : "accent" },
    svg("line", { class: "line", x1, y1, x2, y2, opacity: 0.7 }),
    svg("path", { class: "line", d: head, transform: `translate(${x2} ${y2}) rotate(${degrees})` }),
    svg("text", { class: "halo", x: x1 + direction * 8, y: y1 + 3, "text-anchor": direction > 0 ? "start" : "end" },
      packet.label + fate));
}

function endDetail(end) {
  const host = data.hosts[end.host];
  return [
    html("h3", {}, hostLink(end.host), `:${end.port}`),
    html("p", {}, `Sent ${scaled(end.bytes, "B")}, with ${plural(end.retransmissions, "retransmission")}. `,
      end.needs ? html("span", { class: "stopped" }, `TCP is waiting for ${end.needs}.`) : "TCP is waiting for nothing."),
    html("pre", {}, [...host.processes, ...host.waiting].join("\n") || "No process started."),
  ];
}

function connectionsSection() {
  const { total, total_stalled, total_stuck, suspect, stalled, busiest } = data.connections;
  const [stuck, idle] = [stalled.slice(0, total_stuck), stalled.slice(total_stuck)];
  if (!total) return section("connections", "Connections", note("No TCP connection was made between hosts."));
  const detail = html("div", { id: "connection" });
  const choose = (connection) => show(detail, html("div", { class: "halves" },
    html("div", {}, html("h3", {}, "Packets around its last progress"), sequenceDiagram(connection)),
    html("div", {}, connection.ends.map(endDetail), html("h3", {}, "All its packets"),
      command(`tidelock trace packets ${quoted(data.folder)} --connection ${quoted(connection.drawn.map(([host, port]) => endName({ host, port })).join(","))}`))));
  const state = (it) => {
    if (it.closed_ns !== null) return `closed at ${seconds(it.closed_ns)}`;
    if (!it.is_silent) return "open";
    return it.ends.some((end) => end.needs) ? html("span", { class: "stopped" }, "stuck") : "idle";
  };
  const columns = [
    ["From", (it) => endName(it.ends[0])],
    ["To", (it) => endName(it.ends[1])],
    ["Data", (it) => scaled(it.ends[0].bytes + it.ends[1].bytes, "B"), "number"],
    ["Last progress", (it) => seconds(it.progressed_ns), "number"],
    ["Then silent for", (it) => duration(it.silence_ns), "number"],
    ["State", state],
  ];
  const lists = [
    suspect.length > 0 && [neighbourhood.centre === null ? "Of the hosts that failed" : `Of ${data.hosts[neighbourhood.centre].name}`, suspect],
    [`Stopped making progress: ${count(total_stuck)} of ${count(total)}`, stuck],
    ["Busiest", busiest],
    idle.length > 0 && [`Open and idle, with nothing to deliver: ${count(total_stalled - total_stuck)}`, idle],
  ].filter(Boolean);
  const [, leading] = lists.find(([, rows]) => rows.length);
  return section("connections", "Connections", lists.map(([title, rows]) => [
    html("h3", {}, title),
    rows.length > 0 && table(columns, rows, { first: 4, choose, chooseFirst: rows === leading }),
  ]), detail);
}
