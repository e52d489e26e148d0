// Keeps the health, trends and nodes current. Lists change only when the viewer refreshes them.
'use strict';

const pollIntervalMs = 5000;
const responseTimeoutMs = 5000;

function hasSelectedText(element) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(element, true);
}

function makeProblem(tagName, className, text) {
  const element = document.createElement(tagName);
  element.className = `problem ${className}`;
  element.textContent = text;
  return element;
}

async function updateSections() {
  const response = await fetch('live', {signal: AbortSignal.timeout(responseTimeoutMs)});
  if (!response.ok) {
    throw new Error(`HTTP status ${response.status}`);
  }
  const sections = new DOMParser().parseFromString(await response.text(), 'text/html').body.children;
  for (const section of sections) {
    const current = document.getElementById(section.id);
    if (current && (section.id === 'health' || !hasSelectedText(current))) {
      current.replaceChildren(...section.childNodes);
    } else if (current && !current.querySelector('.paused')) {
      current.prepend(makeProblem('p', 'paused', 'Not updated while its text is selected.'));
    }
  }
}

function showFailure(error, lastUpdateTime) {
  const text = `health unknown: this page's server has not answered since ${lastUpdateTime.toISOString()} (${error.message})`;
  document.getElementById('health').replaceChildren(makeProblem('strong', '', text));
}

async function pollServer() {
  for (let lastUpdateTime = new Date(); ;) {
    try {
      await updateSections();
      lastUpdateTime = new Date();
      document.body.classList.remove('stale');
    } catch (error) {
      showFailure(error, lastUpdateTime);
      document.body.classList.add('stale');
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
}

// Unlike following the link, a reload keeps the scroll position.
for (const link of document.querySelectorAll('a.reload')) {
  link.addEventListener('click', (event) => {
    event.preventDefault();
    location.reload();
  });
}
pollServer();
