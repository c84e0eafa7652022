// A store's failures: each with its text, its last lines and faults, and its smallest run.

const STANDINGS = { new: "failed", ongoing: "stopped", not_seen: "faint" };
// Beyond so many, a failure is drawn only when it is opened.
const OPEN_FINDINGS = 5;

const standingOf = ({ standing }) => standing && html("b", { class: STANDINGS[standing] }, standing.replace("_", " "));
const share = ([part, all]) => `${count(part)} of ${count(all)}`;
const timedLines = (lines, failing) => html("pre", {}, lines.map(({ time_ns, host, text }) =>
  html("span", { class: host === failing ? "" : "faint" }, `${seconds(time_ns, 6)} ${harmless(host)}: ${harmless(text)}\n`)));
const part = (title, isThere, body) => Boolean(isThere) && [html("h3", {}, title), body()];

function findingBody(finding) {
  const { follows, text, host, at_ns, source_line, last_lines, last_faults, shared_faults, smallest, shrunk } = finding;
  return [
    finding.note && html("p", {}, harmless(finding.note)),
    follows && note("In all its runs it follows from ", html("code", {}, harmless(follows))),
    finding.unread && note("No run of it is shown: ", finding.unread),
    part(["The failure", host && ` on ${host}`, at_ns != null && ` at ${seconds(at_ns, 6)}`], text, () =>
      html("pre", {}, harmless(text), source_line && `\n  in the source: ${harmless(source_line)}`)),
    part("Shrunk", shrunk, () => [
      note(`From ${shrunk.from} to ${shrunk.to}.`, !shrunk.is_finished && " The search was cut short, so less may do."),
      html("pre", {}, shrunk.faults.map(harmless).join("\n") || "It needs no fault."),
      html("details", {}, html("summary", {}, "The scenario, for ", html("code", {}, "tidelock run")), command(shrunk.scenario)),
    ]),
    part("Faults that its runs share", shared_faults.length, () => table([
      ["Kind", (fault) => fault.kind],
      ["In its runs", (fault) => share(fault.in_its_runs), "number"],
      ["In the other runs", (fault) => share(fault.in_other_runs), "number"],
    ], shared_faults, { first: 6 })),
    part("The last faults before it, without brief delays", last_faults?.length, () => timedLines(last_faults, host)),
    part("The last lines before it", last_lines?.length, () => timedLines(last_lines, host)),
    part("In other runs", finding.other_texts.length, () => finding.other_texts.map((other) => html("pre", {}, harmless(other)))),
    part("Its smallest run, which is the one shown", smallest, () => command(smallest.command)),
  ];
}

function findingCard(finding, place) {
  const body = html("div", {});
  const card = html("details", { class: "finding", ontoggle: () => card.open && show(body, findingBody(finding)) },
    html("summary", {}, standingOf(finding), " ", html("code", {}, harmless(finding.signature)),
      html("span", { class: "faint" }, ` in ${share([finding.runs, data.triage.runs])} runs`,
        finding.before && `; before, in ${share(finding.before)}`)),
    body);
  card.open = place < OPEN_FINDINGS && (finding.standing !== "ongoing" || data.triage.findings[0].standing !== "new");
  if (card.open) show(body, findingBody(finding));
  return card;
}

function triage() {
  const { findings, not_seen, are_runs_cut_short } = data.triage;
  const having = (standing) => findings.filter((finding) => finding.standing === standing).length;
  return (findings.length > 0 || not_seen) && section("triage", "What failed",
    not_seen && figures([[count(having("new")), "new", having("new") ? "failed" : "passed"],
      [count(having("ongoing")), "ongoing", "stopped"], [count(not_seen.length), "not seen"]]),
    are_runs_cut_short && html("p", { class: "failed" }, "These runs ended at their first failure, so a known one may hide a new one."),
    findings.map(findingCard),
    part("Known, and not seen", not_seen?.length, () => table([
      ["Signature", (absent) => [html("code", {}, harmless(absent.signature)), absent.note && note(harmless(absent.note))]],
      ["Before", (absent) => absent.before && share(absent.before), "number"],
      ["What that shows", (absent) => absent.odds],
    ], not_seen)));
}
