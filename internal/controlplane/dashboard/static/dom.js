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

/** @type {(id: string, ...children: Child[]) => void} */
export const setChildren = (id, ...children) => getElement(id).replaceChildren(...children);
