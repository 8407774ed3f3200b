// Element construction and number formats. Children are nodes or text, never markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") {
      Object.assign(element.style, value);
    } else if (name === "onSelect") {
      element.tabIndex = 0;
      element.addEventListener("click", value);
      element.addEventListener("keydown", (event) => event.key === "Enter" && value());
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat());
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

export function createRow(cellTag, cells, attributes = {}) {
  const elements = cells.map((cell) =>
    cell instanceof HTMLTableCellElement ? cell : createHtml(cellTag, {}, cell),
  );
  return createHtml("tr", attributes, elements);
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children.flat());
}

export function formatDuration(milliseconds) {
  if (milliseconds === null) {
    return "";
  }
  return milliseconds < 1000
    ? `${Math.round(milliseconds)} ms`
    : `${(milliseconds / 1000).toFixed(milliseconds < 10000 ? 2 : 1)} s`;
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}
