// Everything reaches the page as text nodes and attributes, so no data can become markup.

export const byId = (id) => document.getElementById(id);

export function html(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

const keyed = (nodes) =>
  nodes.map((node, i) => [`${node.nodeName} ${node.dataset?.key ?? i}`, node]);

function patchNode(old, fresh) {
  if (old.isEqualNode(fresh)) {
    return;
  }
  if (old instanceof Text) {
    old.data = fresh.data;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    if (fresh.hasAttribute(name)) {
      old.setAttribute(name, fresh.getAttribute(name));
    } else {
      old.removeAttribute(name);
    }
  }
  patch(old, ...fresh.childNodes);
}

/**
 * Gives an element these children. What has not changed stays in place, and so keeps the keyboard's
 * focus and the selection. Children are paired by their data-key, or else by their position.
 */
export function patch(parent, ...children) {
  const wanted = new Map(keyed(children.flat().map((c) => (c instanceof Node ? c : new Text(c)))));
  const present = new Map(keyed([...parent.childNodes]));
  for (const [key, old] of present) {
    if (!wanted.has(key)) {
      old.remove();
    }
  }
  let next = parent.firstChild;
  for (const [key, fresh] of wanted) {
    const node = present.get(key) ?? fresh;
    patchNode(node, fresh);
    if (node === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
  }
}

/** Whether the reader has selected text in an element, or has tabbed into it. */
export function isInUse(element) {
  const selection = getSelection();
  return (
    element.querySelector(":focus-visible") !== null ||
    (!selection.isCollapsed && element.contains(selection.anchorNode))
  );
}

const marked = (name) => (cell) => Object.assign((...given) => cell(...given), { class: name });

/** A table that lacks room drops its extra columns, then its spare ones, and then its minor ones. */
export const extra = marked("extra");
export const spare = marked("spare");
export const minor = marked("minor");

/**
 * The style sheet drops columns by the panel's width, but a survey's own may be of any width, and a
 * number that the panel's edge cuts reads as another. So the columns move closer, and then more
 * go, from the right, until it fits.
 */
function fit(table) {
  const panel = table.parentElement;
  const { paddingLeft, paddingRight } = getComputedStyle(panel);
  const padding = Number.parseFloat(paddingLeft) + Number.parseFloat(paddingRight);
  table.classList.remove("tight");
  for (const cell of table.querySelectorAll("[hidden]")) {
    cell.hidden = false;
  }
  const excessNow = () => panel.clientWidth && table.offsetWidth - (panel.clientWidth - padding);
  table.classList.toggle("tight", excessNow() > 1);
  let excess = excessNow();
  const dropped = [];
  for (const rank of ["extra", "spare", "minor"]) {
    for (const heading of [...table.querySelectorAll(`th.${rank}`)].reverse()) {
      if (excess > 1) {
        excess -= heading.offsetWidth;
        dropped.push(heading.cellIndex);
      }
    }
  }
  for (const row of table.rows) {
    for (const column of dropped) {
      row.cells[column].hidden = true;
    }
  }
}

/** A catalogue's column may wrap after the catalogue's name. */
const wrappable = (name) =>
  name.split(/(?<=\.)/).flatMap((part, at) => (at > 0 ? [html("wbr"), part] : part));

const panels = new ResizeObserver((entries) => {
  for (const { target } of entries) {
    requestAnimationFrame(() => fit(target.querySelector("table")));
  }
});

/**
 * Each of the columns, in an object or a list, is a heading and a function from an item to its cell.
 * The attributes of an item's row include its data-key.
 */
export function fillTable(table, columns, items, attributesOf) {
  const cells = (tag, content) =>
    (Array.isArray(columns) ? columns : Object.entries(columns)).map(([name, cell]) =>
      html(tag, cell.class ? { class: cell.class } : {}, content(name, cell)),
    );
  const row = (item, i) =>
    html(
      "tr",
      attributesOf(item),
      cells("td", (_, cell) => cell(item, i)),
    );
  patch(
    table,
    html("thead", {}, html("tr", {}, cells("th", wrappable))),
    html("tbody", {}, items.map(row)),
  );
  panels.observe(table.parentElement);
  fit(table);
}

/** Each of the values is a figure, or a figure and a note. */
export const figures = (values) =>
  Object.entries(values).map(([name, value]) => {
    const [figure, note = ""] = [value].flat();
    return html("div", {}, html("dt", {}, name), html("dd", {}, figure, html("small", {}, note)));
  });

export function showMessage(element, message) {
  patch(element, message);
  element.hidden = !message;
}
