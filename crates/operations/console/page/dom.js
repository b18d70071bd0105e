// Builds elements. Keys, labels and causes come from the input, so text only ever becomes text nodes, never markup.

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export const nothing = (text) => html("p", { class: "nothing" }, text);

export const toned = (tone, text) => html("span", { class: tone }, text);

export function action(text, act) {
  const element = html("button", { type: "button", class: "action" }, text);
  element.addEventListener("click", act);
  return element;
}

// Each column is a heading, a function that gives a row's cell, and perhaps a class.
export function table(columns, rows, isSuspect = () => false) {
  const headings = columns.map(([heading, , kind]) => html("th", { class: kind }, heading));
  const cells = (row) => columns.map(([, cell, kind]) => html("td", { class: kind }, cell(row)));
  const lines = rows.map((row) => html("tr", { class: isSuspect(row) ? "suspect" : null }, cells(row)));
  return html("table", {}, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, lines));
}

// A piece of a bar, as wide as a share of the whole.
export function piece(share, tone, title) {
  const element = html("i", { class: tone, title });
  element.style.width = `${Math.min(share, 1) * 100}%`;
  return element;
}

export const meter = (share, label, tone) =>
  html("span", { class: "meter" }, html("span", { class: "track" }, piece(share, tone)), label);
