// What both kinds of report are built from. Strings only ever become text nodes.
"use strict";

const data = JSON.parse(document.getElementById("data").textContent);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else node.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) if (child || child === 0) node.append(child);
  return node;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const show = (place, ...children) => place.replaceChildren(html("div", {}, children));

const section = (id, title, ...children) => html("section", { id }, html("h2", {}, title), children);
const note = (...children) => html("p", { class: "faint" }, children);
const command = (text) => html("pre", { class: "command" }, text);
const figures = (list) =>
  html("div", { class: "figures" }, list.map(([value, name, kind = ""]) =>
    html("span", { class: "faint" }, html("b", { class: kind || "accent" }, value), name)));

const count = (number) => number.toLocaleString("en");
const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
const seconds = (ns, digits = 3) => `${(ns / 1e9).toFixed(digits)} s`;
const duration = (ns) => (ns >= 1e9 ? seconds(ns, 1) : `${(ns / 1e6).toFixed(1)} ms`);
const quoted = (word) => (/^[\w./:,@-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

// Colours are dropped. Other controls, and marks that reorder text, are shown for what they are.
const harmless = (text) => text.replace(/\x1b\[[0-9;]*m/g, "").replace(/\r\n/g, "\n")
  .replace(/[\x00-\x08\x0b-\x1f\x7f\u202a-\u202e\u2066-\u2069]/g, (it) => `\\u{${it.charCodeAt(0).toString(16)}}`);

function scaled(number, unit) {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(number) / 3)));
  return `${Number((number / 1000 ** power).toPrecision(3))} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

// `columns` are [heading, cell of a row, class]. Rows are drawn only as they are asked for. With
// `choose`, one row at a time is chosen, at first the first.
function table(columns, rows, { first = 10, choose, chooseFirst = true } = {}) {
  const body = html("tbody", {});
  const more = html("button", { class: "more", onclick: () => extend(100) });
  const select = (line, row) => {
    line.closest("section")?.querySelectorAll(".chosen").forEach((it) => it.classList.remove("chosen"));
    line.classList.add("chosen");
    choose(row);
  };
  function extend(number) {
    for (const row of rows.slice(body.rows.length, body.rows.length + number)) {
      const line = html("tr", {}, columns.map(([, cell, kind = ""]) => html("td", { class: kind }, cell(row))));
      const onkeydown = (event) => event.key === "Enter" && select(line, row);
      if (choose) fill(line, { tabindex: 0, onclick: () => select(line, row), onkeydown }, []);
      body.append(line);
    }
    more.textContent = `Show more (${count(rows.length - body.rows.length)} left)`;
    more.hidden = body.rows.length === rows.length;
  }
  extend(first);
  if (choose && chooseFirst && rows.length) select(body.rows[0], rows[0]);
  const head = html("thead", {}, html("tr", {}, columns.map(([name, , kind = ""]) => html("th", { class: kind }, name))));
  return html("div", { class: "scrolls" }, html("table", { class: choose ? "choices" : "" }, head, body), more);
}
