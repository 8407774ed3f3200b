// Element construction and number formats. Children are nodes or text, never markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") {
      Object.assign(element.style, value);
    } else if (name === "onSelect") {
      element.tabIndex = 0;
      element.onclick = value;
      // A handler that returns false cancels the key's default action.
      element.onkeydown = (event) => {
        if (event.key === "Enter") {
          value();
        }
      };
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat(Infinity));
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

/** Returns what identifies each node among its siblings: its `data-key`, or else its index among its kind. */
function listKeys(nodes) {
  const counts = new Map();
  return nodes.map((node) => {
    const kind = `${node.nodeName} ${node.dataset?.key ?? ""}`;
    counts.set(kind, (counts.get(kind) ?? 0) + 1);
    return `${counts.get(kind)} ${kind}`;
  });
}

function updateNode(node, template) {
  if (node instanceof Text) {
    if (node.data !== template.data) {
      node.data = template.data;
    }
    return node;
  }
  // The content security policy forbids setting the style attribute, and the user sets `open`.
  for (const name of new Set([...node.getAttributeNames(), ...template.getAttributeNames()])) {
    if (name === "style") {
      node.style.cssText = template.style.cssText;
    } else if (template.hasAttribute(name)) {
      node.setAttribute(name, template.getAttribute(name));
    } else if (name !== "open") {
      node.removeAttribute(name);
    }
  }
  Object.assign(node, { onclick: template.onclick, onkeydown: template.onkeydown });
  updateChildren(node, [...template.childNodes]);
  return node;
}

function updateChildren(parent, templates) {
  const oldNodes = [...parent.childNodes];
  const unusedNodes = new Map(listKeys(oldNodes).map((key, index) => [key, oldNodes[index]]));
  const nodes = listKeys(templates).map((key, index) => {
    const node = unusedNodes.get(key);
    return unusedNodes.delete(key) ? updateNode(node, templates[index]) : templates[index];
  });
  unusedNodes.forEach((node) => node.remove());
  // Moving an element would take the focus from it, so the others move around it.
  nodes.reduceRight((next, node) => {
    if ((node.parentNode !== parent || node.nextSibling !== next) && !node.contains(document.activeElement)) {
      parent.insertBefore(node, next);
    }
    return node;
  }, null);
}

/** Changes only what differs, so that focus, text selections and clicks survive a refresh. */
export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createHtml("div", {}, children).childNodes]);
}

export function formatDuration(milliseconds) {
  if (milliseconds === null) {
    return "";
  }
  if (milliseconds >= 120000) {
    return `${formatCount(milliseconds / 60000)} min`;
  }
  return milliseconds < 1000
    ? `${Math.round(milliseconds)} ms`
    : `${(milliseconds / 1000).toFixed(milliseconds < 10000 ? 2 : 1)} s`;
}

export function formatCount(count) {
  return count === null ? "hidden" : Math.round(count).toLocaleString("en-US");
}
