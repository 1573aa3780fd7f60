// Updates the page in place, so that focus, selection and scroll positions persist across refreshes.
// Strings only ever become text nodes or attribute values.

/** Returns a description of an element for `renderChildren`. The attribute `key` identifies it among its siblings. */
export function createElement(tag, { key, ...attributes }, ...children) {
  return { tag, key, attributes, children };
}

export const getElement = (id) => document.getElementById(id);

/** The key and the attributes with which each node was last rendered. */
const renderedStates = new WeakMap();

/** Makes the children of `parent` match `children`: descriptions, strings, numbers, or arrays of them. */
export function renderChildren(parent, ...children) {
  const oldNodes = new Map([...parent.childNodes].map((node) => [renderedStates.get(node)?.key ?? node, node]));
  const nodes = children.flat(Infinity).flatMap((child, index) => {
    if (child == null || child === false) return [];
    const key = child.key == null ? `${child.tag} at ${index}` : `${child.tag} with ${child.key}`;
    const node = oldNodes.get(key) ?? (child.tag ? document.createElement(child.tag) : new Text());
    oldNodes.delete(key);
    if (child.tag) {
      updateAttributes(node, renderedStates.get(node)?.attributes ?? {}, child.attributes);
      renderChildren(node, child.children);
    } else if (node.data !== String(child)) {
      node.data = child;
    }
    renderedStates.set(node, { key, attributes: child.attributes });
    return [node];
  });
  for (const node of oldNodes.values()) node.remove();
  let cursor = parent.firstChild;
  for (const [index, node] of nodes.entries()) {
    // A move would clear the focus or the selection, so the siblings move around such a node.
    if (node === cursor || (node.parentNode && isInUse(node) && isAfter(node, nodes[index - 1]))) {
      cursor = node.nextSibling;
    } else {
      parent.insertBefore(node, cursor);
    }
  }
}

const isInUse = (node) => node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
const isAfter = (node, other) => !other || other.compareDocumentPosition(node) & Node.DOCUMENT_POSITION_FOLLOWING;

/** Leaves unchanged attributes alone, because the user may have toggled them, as with `open`. */
function updateAttributes(element, oldAttributes, attributes) {
  for (const name of Object.keys({ ...oldAttributes, ...attributes })) {
    const value = attributes[name];
    if (value === oldAttributes[name]) continue;
    if (value == null || value === false) element.removeAttribute(name);
    // The content security policy forbids the attribute, but not the property.
    else if (name === "style") element.style.cssText = value;
    else element.setAttribute(name, value);
  }
}
