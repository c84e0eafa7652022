// Draws `/status.json`, which is what `tidelock fleet status --json` prints, again and again.
"use strict";

const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;
const MAX_WORKERS = 200;

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const bad = text => element("span", { className: "failed" }, text);

function time(seconds) {
  if (seconds == null) return "";
  const [size, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

const gigabytes = bytes => (bytes == null ? "" : `${(bytes / 1e9).toFixed(1)} GB`);

/** `columns` has a function for each heading, which gives a row's cell. */
function table(id, title, rows, columns, note = "") {
  const line = (tag, cells) => element("tr", {}, ...cells.map(cell => element(tag, {}, ...[cell ?? ""].flat())));
  const lines = rows.map(row => line("td", Object.values(columns).map(column => column(row))));
  const content = rows.length ? element("table", {}, line("th", Object.keys(columns)), ...lines) : "None.";
  return element("section", { id }, element("h2", {}, title), content, element("p", { className: "faint" }, note));
}

function orders(work) {
  return table("orders", "Orders", work.orders, {
    store: order => order.store,
    user: order => order.user,
    kind: order => order.kind,
    priority: order => order.priority,
    done: order => order.done_runs == null ? "being counted"
      : [element("progress", { max: order.runs, value: order.done_runs }), `${order.done_runs} of ${order.runs}`],
    running: order => order.running_runs,
    waiting: order => order.waiting_runs,
    "an hour": order => order.runs_per_hour,
    "time left": order => (order.refusal ? bad(order.refusal) : time(order.seconds_left)),
  });
}

function workers(work) {
  const isNotable = worker => worker.state == "stalled" || Object.keys(worker.refusals).length > 0;
  const all = work.worker_list.toSorted((one, other) => isNotable(other) - isNotable(one));
  const busy = all.filter(worker => worker.jobs > 0).length;
  const group = ({ name, due_s, expires_s }) =>
    Date.now() / 1000 < due_s ? name : bad(`${name}, expires in ${time(expires_s - Date.now() / 1000)}`);
  return table("workers", `Workers: ${busy} of ${all.length} have jobs`, all.slice(0, MAX_WORKERS), {
    name: worker => worker.name,
    state: worker => (worker.state == "stalled" ? bad(worker.state) : worker.state),
    jobs: worker => `${worker.jobs} of ${worker.slots}`,
    slowness: worker => worker.slowness,
    group: worker => worker.certificate && group(worker.certificate),
    version: worker => worker.version,
    refuses: worker => bad(Object.entries(worker.refusals).map(([store, why]) => `${store}: it ${why}`).join("; ")),
  }, all.length > MAX_WORKERS ? `/status.json also has the other ${all.length - MAX_WORKERS}.` : "");
}

function keepers(status) {
  const standing = ({ standing = "silent" }) =>
    standing.waiting_for ? `waiting for ${standing.waiting_for.join(", ")}` : standing.replaceAll("_", " ");
  const lacks = ({ name }) => status.short_keepers[name] && `it lacks ${status.short_keepers[name]} inputs`;
  return table("keepers", "Keepers", status.keepers, {
    name: keeper => keeper.name,
    address: keeper => keeper.address,
    state: keeper => (["serving", "elected"].includes(keeper.standing) ? keeper.standing : bad(standing(keeper))),
    facts: keeper => keeper.facts,
    "times elected": keeper => keeper.elections,
    version: keeper => keeper.version,
    problem: keeper => bad(keeper.problem ?? (keeper.is_full ? "its disk is full" : null)
      ?? keeper.disk_problem ?? keeper.last_failure ?? lacks(keeper) ?? ""),
  });
}

function shelves(audit) {
  return table("shelves", "Shelves", audit.shelves, {
    name: shelf => shelf.name,
    address: shelf => shelf.address,
    state: shelf => (["silent", "full"].includes(shelf.condition) ? bad(shelf.condition) : shelf.condition),
    copies: shelf => shelf.copies,
    used: shelf => gigabytes(shelf.bytes),
    free: shelf => gigabytes(shelf.free_bytes),
    problem: shelf => bad(shelf.problem ?? shelf.disk_problem ?? ""),
  }, `${audit.blobs} blobs have ${audit.copies} copies that count.`);
}

function problems({ problem, audit, work, skipped_journals, incomplete_sweeps }) {
  return [
    problem,
    !work && "Nothing is known of orders and workers, since the dispatcher doesn't answer.",
    audit?.bucket_problem,
    audit?.unaudited_sweeps && `${audit.unaudited_sweeps} stores are still to be audited.`,
    audit?.short_blobs && `${audit.short_blobs} blobs have too few copies.`,
    audit?.lost_runs && `${audit.lost_runs} runs are lost, until workers have run them again.`,
    ...skipped_journals.map(keeper => `The journal of keeper ${keeper} was skipped.`),
    ...incomplete_sweeps.map(store => `${store} lacks inputs; submit it again with its scenario.`),
  ].filter(Boolean).map(text => element("p", { className: "failed" }, text));
}

function draw(status) {
  const [className, verdict] = status.is_whole ? ["passed", "The fleet is whole"] : ["failed", "The fleet is not whole"];
  document.querySelector("main").replaceChildren(
    element("h1", { className }, verdict),
    ...problems(status),
    ...(status.work ? [orders(status.work)] : []),
    keepers(status),
    ...(status.audit ? [shelves(status.audit)] : []),
    ...(status.work ? [workers(status.work)] : []),
  );
}

async function follow(shown) {
  const answer = fetch("/status.json", { cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) });
  const text = await answer.then(response => response.text()).catch(() => null);
  document.querySelector("#contact").textContent = text ? "" : "`tidelock fleet status` no longer answers, so this is out of date.";
  document.querySelector("main").classList.toggle("stale", !text);
  setTimeout(follow, PERIOD_MS, text ?? shown);
  if (text && text != shown) draw(JSON.parse(text));
}

follow();
