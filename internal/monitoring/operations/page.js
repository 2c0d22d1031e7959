// Refreshes the elements with data-region in place. The class "current" on the body shows the
// health, and is set only while the last refresh has succeeded and is recent.

const REFRESH_INTERVAL_MS = 5000;
// The status of a cluster with silent nodes takes several seconds to collect.
const REQUEST_TIMEOUT_MS = 15000;
const MAX_AGE_MS = 10000;

// A wall clock also advances while the computer is suspended.
let receivedAt = Date.now();
let currentTitle = document.title;
let failure = "";

/**
 * @param {Document} page
 * @param {string} id
 * @returns {HTMLElement}
 */
function getElement(page, id) {
  const element = page.getElementById(id);
  if (element === null) {
    throw new Error(`the response has no element ${id}`);
  }
  return element;
}

/** @returns {void} */
function showFreshness() {
  const ageMs = Math.abs(Date.now() - receivedAt);
  const isCurrent = failure === "" && ageMs <= MAX_AGE_MS;
  document.body.className = isCurrent ? "current" : "stale";
  document.title = isCurrent ? currentTitle : "unknown · Stripeseal";
  getElement(document, "stale-reason").textContent = `${failure || "No answer"}. The figures below are ${Math.round(ageMs / 1000)} s old.`;
}

/**
 * Replaces only the characters that differ, so that a selection of the others stays.
 * @param {Text} node
 * @param {string} text
 * @returns {void}
 */
function updateText(node, text) {
  const commonLength = Math.min(node.length, text.length);
  let prefixLength = 0;
  while (prefixLength < commonLength && node.data[prefixLength] === text[prefixLength]) {
    prefixLength++;
  }
  let suffixLength = 0;
  while (prefixLength + suffixLength < commonLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) {
    suffixLength++;
  }
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

/**
 * Makes the children of parent equal to those of source. It keeps each one whose tag and
 * attributes are unchanged, and with it the selection and the focus.
 * @param {Node} parent
 * @param {Node} source
 * @returns {void}
 */
function updateChildren(parent, source) {
  const children = [...parent.childNodes];
  const replacements = [...source.childNodes];
  for (const [index, replacement] of replacements.entries()) {
    const child = children.at(index);
    if (child === undefined) {
      parent.appendChild(replacement);
    } else if (child.isEqualNode(replacement)) {
      continue;
    } else if (child instanceof Text && replacement instanceof Text) {
      updateText(child, replacement.data);
    } else if (child.cloneNode().isEqualNode(replacement.cloneNode())) {
      updateChildren(child, replacement);
    } else {
      child.replaceWith(replacement);
    }
  }
  for (const child of children.slice(replacements.length)) {
    child.remove();
  }
}

/**
 * The regions themselves stay in the document, so they keep their scroll positions. The one at the
 * window's center does not move if those above it change their height.
 * @param {Document} page
 * @returns {void}
 */
function replaceRegions(page) {
  const regions = [...document.querySelectorAll("[data-region]")];
  const anchor = regions.findLast((region) => region.getBoundingClientRect().top <= innerHeight / 2) ?? document.body;
  const anchorTop = anchor.getBoundingClientRect().top;
  for (const region of regions) {
    updateChildren(region, getElement(page, region.id));
  }
  if (scrollY > 0) {
    scrollBy(0, anchor.getBoundingClientRect().top - anchorTop);
  }
  currentTitle = page.title;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const requestedAt = Date.now();
  try {
    // fetch refuses location.href if it contains credentials.
    const response = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) {
      throw new Error(`HTTP ${response.status}`);
    }
    replaceRegions(new DOMParser().parseFromString(await response.text(), "text/html"));
    // A response can be processed long after it was sent, if this page was frozen in between.
    receivedAt = Math.min(Date.now(), requestedAt + REQUEST_TIMEOUT_MS);
    failure = "";
  } catch (error) {
    failure = `The refresh has failed (${error instanceof Error ? error.message : String(error)})`;
  }
  showFreshness();
  setTimeout(refreshPage, Math.min(REFRESH_INTERVAL_MS, requestedAt + REFRESH_INTERVAL_MS - Date.now()));
}

showFreshness();
setInterval(showFreshness, 500);
document.addEventListener("visibilitychange", showFreshness);
setTimeout(refreshPage, REFRESH_INTERVAL_MS);
