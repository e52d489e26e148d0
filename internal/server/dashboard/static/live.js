// Keeps the health, trends and nodes current. Lists change only when the viewer refreshes them.
'use strict';

const pollIntervalMs = 5000;
const responseTimeoutMs = 5000;

// Replaces only the nodes that differ from those of next, so that a selection of unchanged text stays.
function updateChildren(current, next) {
  const currentChildren = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  nextChildren.forEach((child, index) => {
    const previous = currentChildren[index];
    if (!previous) {
      current.append(child);
    } else if (previous.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(previous, child);
    } else {
      previous.replaceWith(child);
    }
  });
  currentChildren.slice(nextChildren.length).forEach((child) => child.remove());
}

async function updateSections() {
  const response = await fetch('live', {signal: AbortSignal.timeout(responseTimeoutMs)});
  if (!response.ok) {
    throw new Error(`HTTP status ${response.status}`);
  }
  const sections = new DOMParser().parseFromString(await response.text(), 'text/html').body.children;
  for (const section of sections) {
    const current = document.getElementById(section.id);
    if (current) {
      updateChildren(current, section);
    }
  }
}

function showFailure(error, lastUpdateTime) {
  const message = document.createElement('strong');
  message.className = 'problem';
  message.textContent = `health unknown: this page's server has not answered since ${lastUpdateTime.toISOString()} (${error.message})`;
  document.getElementById('health').replaceChildren(message);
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
