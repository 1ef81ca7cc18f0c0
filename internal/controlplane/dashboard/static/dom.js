// Every string reaches the page through these functions, as a text node.

/** @typedef {Node | string} Child */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`#${id} is not an ${type.name}`);
  }
  return element;
}

/** @param {string} id */
export const getElement = (id) => getTypedElement(id, HTMLElement);

/** @type {(tag: string, className: string, ...children: Child[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(tag: "td" | "th", cells: Child[]) => HTMLElement} */
export const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));

/** @type {(current: Node, next: Node) => boolean} */
const canUpdate = (current, next) => (current instanceof Text ? next instanceof Text : current.cloneNode().isEqualNode(next.cloneNode()));

/**
 * Replaces only the characters between the common prefix and the common suffix.
 * @param {Text} current
 * @param {string} text
 */
function updateText(current, text) {
  const maxLength = Math.min(current.length, text.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < maxLength && current.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < maxLength && current.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  current.replaceData(prefixLength, current.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

/**
 * Has the result of replaceChildren, but keeps the nodes and characters that stay the same, and with them the selection.
 * @param {Node} parent
 * @param {Node[]} children
 */
function updateChildren(parent, children) {
  const remaining = [...parent.childNodes];
  for (const [index, next] of children.entries()) {
    const isNeededLater = (/** @type {Node} */ current) => children.slice(index + 1).some((later) => later.isEqualNode(current));
    const equalIndex = remaining.findIndex((current) => current.isEqualNode(next));
    if (equalIndex > 0 && !remaining.slice(0, equalIndex).some(isNeededLater)) {
      for (const obsolete of remaining.splice(0, equalIndex)) obsolete.remove();
    }
    const [current] = remaining;
    if (current?.isEqualNode(next)) {
      remaining.shift();
    } else if (!current || !canUpdate(current, next) || isNeededLater(current)) {
      parent.insertBefore(next, current ?? null);
    } else {
      remaining.shift();
      if (current instanceof Text) updateText(current, next.textContent ?? "");
      else updateChildren(current, [...next.childNodes]);
    }
  }
  for (const obsolete of remaining) obsolete.remove();
}

/** @type {(id: string, ...children: Child[]) => void} */
export function setChildren(id, ...children) {
  const [element, selection] = [getElement(id), getSelection()];
  if (selection && !selection.isCollapsed && selection.containsNode(element, true)) {
    updateChildren(element, [...createElement("div", "", ...children).childNodes]);
  } else {
    element.replaceChildren(...children);
  }
}
