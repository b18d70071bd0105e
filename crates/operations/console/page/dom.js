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

// Gives `element` the looks of `children`, and touches only what differs. So a selection and the focus outlive it.
export function update(element, children) {
  const focused = document.activeElement;
  const label = focused !== element && element.contains(focused) ? focused.textContent : null;
  patch(element, html("div", {}, children));
  // Its row may have moved.
  if (label !== null && (!focused.isConnected || focused.textContent !== label)) {
    focused.blur();
    [...element.querySelectorAll(focused.tagName)].find((it) => it.textContent === label)?.focus({ preventScroll: true });
  }
}

function patch(parent, model) {
  const [olds, news] = [[...parent.childNodes], [...model.childNodes]];
  for (const old of olds.slice(news.length)) old.remove();
  news.forEach((fresh, place) => {
    const old = olds[place];
    if (!old) return parent.append(fresh);
    if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
    if (old instanceof Text) return old.data === fresh.data || (old.data = fresh.data);
    for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of fresh.attributes) {
      // The page's policy forbids setting a style as an attribute.
      if (name === "style") old.style.cssText = value;
      else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    old.onclick = fresh.onclick;
    patch(old, fresh);
  });
}

export const nothing = (text) => html("p", { class: "nothing" }, text);

export const toned = (tone, text) => html("span", { class: tone }, text);

export function action(text, act) {
  const element = html("button", { type: "button", class: "action" }, text);
  element.onclick = act;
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
  element.style.width = `${Math.min(share ?? 0, 1) * 100}%`;
  return element;
}

export const meter = (share, label, tone) =>
  html("span", { class: "meter" }, html("span", { class: "track" }, piece(share, tone)), label);
