import { AuthenticationError, fetchAllocations, fetchComparison, fetchOverview, hasSession, signIn, signOut } from "./api.js";
import { getElement, getTypedElement, setChildren } from "./dom.js";
import { renderHistories, renderHistoryMessage } from "./histories.js";
import { renderOverview, renderOverviewError } from "./overview.js";

const POLL_INTERVAL_MS = 3000;

const allocationInput = getTypedElement("allocation", HTMLInputElement);
let comparedName = "";

/**
 * Runs action. If the session has ended, the reload drops the cluster's data and shows the sign-in form.
 * @param {() => Promise<void>} action
 * @param {(message: string) => void} renderError
 */
async function runRequest(action, renderError) {
  try {
    await action();
  } catch (error) {
    if (error instanceof AuthenticationError && hasSession()) {
      await endSession();
    } else {
      renderError(error instanceof Error ? error.message : String(error));
    }
  }
}

async function endSession() {
  await signOut();
  location.reload();
}

/**
 * A hidden page sends nothing, because each overview makes every node sync and report.
 * @param {() => Promise<void>} refresh
 */
async function pollWhileVisible(refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function suggestAllocations() {
  const prefix = allocationInput.value.trim();
  const names = ((await fetchAllocations(prefix)).items ?? []).map((allocation) => allocation.name);
  if (prefix === allocationInput.value.trim()) setChildren("allocation-names", ...names.map((name) => new Option(name)));
  return names;
}

async function refreshHistories() {
  comparedName ||= (await suggestAllocations())[0] ?? "";
  const name = comparedName;
  if (!name) {
    renderHistoryMessage("No allocation is selected. To create one: ostraka allocation create NAME");
    return;
  }
  allocationInput.placeholder = name;
  const comparison = await fetchComparison(name);
  if (name === comparedName) renderHistories(name, comparison);
}

function showDashboard() {
  getElement("sign-in").hidden = true;
  getElement("dashboard").hidden = false;
  pollWhileVisible(() => runRequest(async () => renderOverview(await fetchOverview()), renderOverviewError));
  pollWhileVisible(() => runRequest(refreshHistories, renderHistoryMessage));
}

async function submitKey() {
  const secretInput = getTypedElement("secret-key", HTMLInputElement);
  const secretKey = secretInput.value.trim();
  // The field is required, so clearing it also prevents a second submission.
  secretInput.value = "";
  await signIn(getTypedElement("access-key", HTMLInputElement).value.trim(), secretKey);
  showDashboard();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  runRequest(submitKey, (message) => setChildren("sign-in-error", message));
});
getElement("allocation-form").addEventListener("submit", (event) => {
  event.preventDefault();
  comparedName = allocationInput.value.trim();
  runRequest(refreshHistories, renderHistoryMessage);
});
// The overview reports an outage, so a failed suggestion needs no message.
allocationInput.addEventListener("input", () => suggestAllocations().catch(() => {}));
getElement("sign-out").addEventListener("click", endSession);

if (hasSession()) {
  showDashboard();
} else {
  getElement("sign-in").hidden = false;
}
