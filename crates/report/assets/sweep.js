// A sweep: the totals, the failures by signature, and a map with a cell for every seed.

// A seed that failed in several ways is in several groups.
const bySeed = new Map();
for (const group of data.groups) {
  group.seeds.forEach((seed, place) => {
    if (!bySeed.has(seed)) bySeed.set(seed, { seed, group, place, signatures: [] });
    if (group.signature) bySeed.get(seed).signatures.push(group.signature);
  });
}
const seeds = [...bySeed.values()];
seeds.sort((a, b) => a.seed.length - b.seed.length || (a.seed < b.seed ? -1 : 1));
const isFine = (group) => ["passed", "screened", "expired", "undecided"].includes(group.outcome);
const outcomeOf = (group) => html("span", { class: group.outcome }, group.outcome);

function totals() {
  const byOutcome = new Map();
  for (const { group: { outcome } } of bySeed.values()) byOutcome.set(outcome, (byOutcome.get(outcome) ?? 0) + 1);
  return html("section", { id: "verdict" },
    html("h1", {}, "Sweep of ", data.title),
    figures([[count(seeds.length), "seeds"], ...[...byOutcome].map(([name, total]) => [count(total), name, name])]),
    note(data.totals),
    data.notes.map((text) => html("p", { class: "failed" }, text)));
}

function failures() {
  const groups = data.groups.filter((group) => !isFine(group));
  if (!groups.length) return section("failures", "Failures by signature", note("No seed failed."));
  // A seed that has not run says nothing about how rare a failure is.
  const hasRun = (group) => group.outcome !== "unfinished";
  const tried = seeds.filter(({ group }) => hasRun(group)).length;
  const rate = (group) => hasRun(group) ? `1 in ${count(Number((tried / group.seeds.length).toPrecision(3)))}` : "";
  const detail = html("div", {});
  const choose = (group) => show(detail,
    html("h3", {}, plural(group.seeds.length, "seed"), ": ", group.signature ?? group.outcome),
    table([
      ["Seed", (place) => group.seeds[place], "number"],
      ["Replay", (place) => group.replays[place] && command(group.replays[place])],
    ], [...group.seeds.keys()], { first: 5 }));
  return section("failures", "Failures by signature", table([
    ["Outcome", outcomeOf],
    ["Signature", (group) => group.signature],
    ["Seeds", (group) => count(group.seeds.length), "number"],
    ["Rate", rate, "number"],
    ["First", (group) => group.seeds[0], "number"],
  ], groups, { choose }), detail);
}

function tested() {
  const { runs, faults, assertions } = data.tested;
  const rarestFirst = (counts) => Object.entries(counts).sort((a, b) => a[1] - b[1]);
  const counted = (heading, counts, ifNone) => html("div", {}, !Object.keys(counts).length ? note(ifNone) : table([
    [heading, ([name, number]) => html("span", { class: number ? "" : "stopped" }, name)],
    ["Runs", ([, number]) => [count(number), html("meter", { value: number / runs })], "number"],
  ], rarestFirst(counts)));
  return section("tested", "What was tested", html("div", { class: "halves" },
    counted("Fault that struck", faults, "No result tells of a fault."),
    counted("Assertion that was reached", assertions, "No program declared an assertion.")));
}

function seedMap() {
  const WIDTH = 1100;
  const size = Math.max(2, Math.min(22, Math.floor(Math.sqrt((WIDTH * 400) / (seeds.length || 1)))));
  const columns = Math.floor(WIDTH / size);
  const canvas = html("canvas", { width: WIDTH, height: Math.ceil(seeds.length / columns) * size });
  const detail = html("div", {}, note("Point at a cell, or type a seed."));
  const describe = ({ seed, group, place, signatures }) => show(detail,
    html("p", {}, `Seed ${seed}: `, outcomeOf(group), " ", signatures.join("; ")),
    group.replays[place] && command(group.replays[place]));
  canvas.addEventListener("mousemove", ({ offsetX, offsetY }) => {
    const cell = (offset) => Math.floor((offset * WIDTH) / canvas.clientWidth / size);
    const entry = cell(offsetX) < columns && seeds[cell(offsetY) * columns + cell(offsetX)];
    if (entry) describe(entry);
  });
  const oninput = ({ target }) => {
    const entry = seeds.find(({ seed }) => seed === target.value.trim());
    entry ? describe(entry) : show(detail, note("The sweep has no such seed."));
  };
  document.body.append(section("seeds", "Every seed", canvas,
    html("input", { placeholder: "Seed", "aria-label": "Seed", oninput }), detail));
  paintSeeds(canvas, size, columns);
}

// Failures go on top, and are never so small that one among 100,000 can't be seen.
function paintSeeds(canvas, size, columns) {
  const context = canvas.getContext("2d");
  const side = size > 4 ? size - 1 : size;
  for (const outcome of new Set(data.groups.map((group) => group.outcome).reverse())) {
    canvas.className = outcome;
    context.fillStyle = getComputedStyle(canvas).color;
    const isQuiet = isFine({ outcome }) || outcome === "unfinished";
    context.globalAlpha = isQuiet ? 0.3 : 1;
    const drawn = isQuiet ? side : Math.max(side, 4);
    seeds.forEach(({ group }, place) => {
      if (group.outcome !== outcome) return;
      context.fillRect((place % columns) * size, Math.floor(place / columns) * size, drawn, drawn);
    });
  }
}

document.title = `Sweep of ${data.title}`;
document.body.append(totals(), triage() || "", failures(), measuresSection(data.plots), tested());
seedMap();
