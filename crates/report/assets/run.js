// A run: the verdict, its links and its hosts, around the timeline and the connections.

const hostNumbers = new Map(data.hosts.map((host, number) => [host.name, number]));
const blamed = new Set(data.failures.map((failure) => failure.host));
const hostDetail = html("div", { id: "host" });

function hostLink(number) {
  const onclick = () => {
    document.querySelector("#hosts .chosen")?.classList.remove("chosen");
    showHost(data.hosts[number]);
    hostDetail.scrollIntoView({ behavior: "smooth" });
  };
  return html("button", { onclick }, data.hosts[number].name);
}

// The last line that the host wrote to stderr before it failed.
function lastWords({ host, at_ns }) {
  const pieces = data.hosts[hostNumbers.get(host)]?.output.pieces ?? [];
  const said = pieces.filter(([ns, isError]) => isError && ns <= at_ns).map(([, , text]) => text).join("");
  const line = harmless(said).trimEnd().split("\n").at(-1);
  return line && html("span", { class: "stderr" }, "\n", line);
}

// A row for each signature, so that many failures of one kind hide no other.
function signatures() {
  const bySignature = new Map();
  for (const failure of data.failures) {
    if (!bySignature.has(failure.signature)) bySignature.set(failure.signature, []);
    bySignature.get(failure.signature).push(failure);
  }
  return bySignature.size > 0 && table([
    ["Signature", ([first]) => harmless(first.signature)],
    ["Failures", (failures) => count(failures.length), "number"],
    ["First", ([first]) => first.at_ns !== null && seconds(first.at_ns), "number"],
  ], [...bySignature.values()], { first: bySignature.size });
}

function verdictSection() {
  return html("section", { id: "verdict" },
    html("h1", {}, `Seed ${data.seed} `, html("span", { class: data.outcome }, data.outcome)),
    data.outcome === "interrupted" && html("p", { class: "failed" }, "This is no result. The run was interrupted, and nothing in it was judged."),
    signatures(),
    (data.skipped ?? []).map((name) => html("p", { class: "failed" }, `The check ${name} was skipped.`)),
    figures([
      [count(data.hosts.length), "hosts"],
      [duration(data.ended_ns), "simulated"],
      [count(data.counts.syscalls), "syscalls"],
      [count(data.counts.packets), "packets"],
      [count(data.counts.packets_dropped), "dropped"],
    ]),
    data.failures.length > 0 && table([
      ["Time", (failure) => failure.at_ns !== null && seconds(failure.at_ns), "number"],
      ["Host", ({ host }) => (hostNumbers.has(host) ? hostLink(hostNumbers.get(host)) : host)],
      ["Failure", (failure) => html("pre", {}, harmless(failure.text), lastWords(failure))],
    ], data.failures, { first: 5 }),
    leads(),
    command(`tidelock replay ${quoted(data.folder)}`),
    note("Digest ", html("code", {}, data.digest), data.version && `, from Tidelock ${data.version}`));
}

function linksSection() {
  const links = data.hosts.flatMap((host, number) => ["up", "down"].map((way) => ({ ...host[way], number, way })))
    .filter((link) => link.bytes + link.drops > 0).sort((a, b) => b.busy_ns - a.busy_ns);
  const share = (link) => link.busy_ns / (data.ended_ns || 1);
  return section("links", "Busiest links", !links.length ? note("No packet crossed a link.") : table([
    ["Link", (link) => [hostLink(link.number), ` ${link.way}`]],
    ["Busy", (link) => [`${(100 * share(link)).toFixed(1)}%`, html("meter", { value: share(link) })], "number"],
    ["Bandwidth", (link) => scaled(link.bits_per_second, "bit/s"), "number"],
    ["Carried", (link) => scaled(link.bytes, "B"), "number"],
    ["Longest wait", (link) => duration(link.longest_wait_ns), "number"],
    ["Drops", (link) => count(link.drops), "number"],
  ], links, { first: 8 }));
}

function outputOf({ pieces, gaps }) {
  let isLineStart = true;
  const followsGap = (place) => gaps.some(([, end]) => (pieces[place - 1]?.[0] ?? -1) < end && end <= pieces[place][0]);
  return html("pre", {}, pieces.map(([ns, isError, text], place) => [followsGap(place) && "[…]\n", harmless(text).split(/(?<=\n)/).map((line) => {
    const time = isLineStart && html("span", { class: "faint" }, seconds(ns, 6), "  ");
    isLineStart = line.endsWith("\n");
    return [time, isError ? html("span", { class: "stderr" }, line) : line];
  })]));
}

function showHost(host) {
  const listing = (title, lines) =>
    lines.length > 0 && [html("h3", {}, title), html("pre", {}, harmless(lines.join("\n")))];
  show(hostDetail,
    html("h3", {}, `Output of ${host.name}`, host.output.is_cut && ", in part"),
    host.output.pieces.length ? outputOf(host.output) : note("It printed nothing."),
    listing("Processes", host.processes),
    listing("Last calls before it failed", host.last_calls),
    listing("Waiting when the run ended", host.waiting),
    html("h3", {}, "In full"),
    ["output", "syscalls"].map((view) => command(`tidelock trace ${view} ${quoted(data.folder)} --host ${quoted(host.name)}`)));
}

function hostsSection() {
  const hosts = data.hosts.toSorted((a, b) => blamed.has(b.name) - blamed.has(a.name));
  const list = html("div", {});
  const search = (text) => show(list, table([
    ["Host", (host) => html("span", { class: blamed.has(host.name) ? "failed" : "" }, host.name)],
    ["Address", (host) => host.address],
    ["Syscalls", (host) => count(host.syscalls), "number"],
    ["Sent", (host) => scaled(host.up.bytes, "B"), "number"],
    ["Received", (host) => scaled(host.down.bytes, "B"), "number"],
    ["Last process", (host) => host.processes.at(-1)?.split("\n")[0]],
  ], hosts.filter((host) => host.name.includes(text) || host.address === text
    || host.output.pieces.some(([, , printed]) => printed.includes(text))), { first: 6, choose: showHost }));
  search("");
  const hint = "Search names and output";
  const input = html("input", { placeholder: hint, "aria-label": hint, oninput: () => search(input.value) });
  return section("hosts", "Hosts", input, list, hostDetail);
}

document.title = `Seed ${data.seed} ${data.outcome}`;
document.body.append(verdictSection(), data.explanation ? explanationSection(data.explanation) : "", measuresSection(data.plots), timelineSection(), logSection(), connectionsSection(), peersSection(), linksSection(), hostsSection());
