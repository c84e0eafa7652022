// Who exchanged data with whom. Hosts lie on a circle in their order, so a group stays together.

const { neighbourhood } = data;

function overlayPicture({ drawn_hosts: hosts, drawn_edges: edges, near }) {
  const [width, height, radius] = [1120, 560, 200];
  const angles = new Map(hosts.map((host, place) => [host, (2 * Math.PI * place) / hosts.length]));
  const point = (host, reach = radius) =>
    [width / 2 + reach * Math.cos(angles.get(host)), height / 2 + reach * Math.sin(angles.get(host))].map((value) => value.toFixed(1));
  const most = Math.max(1, ...edges.map(([, bytes]) => bytes));
  const chord = ([[one, other], bytes]) => svg("path", {
    class: `line ${near.includes(one) && near.includes(other) ? "failed" : "accent"}`,
    opacity: ((0.3 + 0.7 * Math.sqrt(bytes / most)) * Math.min(1, 12 / Math.sqrt(edges.length))).toFixed(2),
    d: `M${point(one)}Q${width / 2},${height / 2} ${point(other)}`,
  }, svg("title", {}, `${data.hosts[one].name} and ${data.hosts[other].name}: ${scaled(bytes, "B")}`));
  const dot = (host, place) => {
    const [degrees, [x, y], [cx, cy]] = [(angles.get(host) * 180) / Math.PI, point(host, radius + 8), point(host)];
    const isLeft = degrees > 90 && degrees < 270;
    const hasRoom = near.includes(host) || place % Math.ceil(hosts.length / 100) === 0;
    return svg("g", { class: near.includes(host) ? "failed" : "faint" },
      svg("circle", { class: "area", cx, cy, r: 3 }, svg("title", {}, data.hosts[host].name)),
      hasRoom && svg("text", { dy: 4, "text-anchor": isLeft ? "end" : "start", transform: `translate(${x} ${y}) rotate(${isLeft ? degrees - 180 : degrees})` },
        data.hosts[host].name));
  };
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Which hosts are peers" }, edges.map(chord), hosts.map(dot));
}

function peersSection() {
  if (!neighbourhood.drawn_edges.length) return "";
  return section("peers", "Peers, over the whole run", note(neighbourhood.description, neighbourhood.is_whole ? "" : " Only a part is drawn."),
    overlayPicture(neighbourhood), command(`tidelock trace peers ${quoted(data.folder)} --at ${data.focus_ns}ns`));
}

// For the first screen: where to look next.
function leads() {
  const { centre, named, near } = neighbourhood;
  const links = (hosts) => hosts.map((host, place) => [place > 0 && ", ", hostLink(host)]);
  return [
    named.length > 0 && html("p", { id: "named" }, "The first failure names ", links(named), "."),
    centre !== null && html("p", {}, "This page is about ", links([centre]), near.length > 1 && [" and its peers: ", links(near.slice(1))], "."),
    near.length > 0 && neighbourhood.drawn_edges.length > 0 &&
      command(`tidelock trace follow ${quoted(data.folder)} --host ${quoted(data.hosts[near[0]].name)} --at ${data.focus_ns}ns`),
  ];
}
