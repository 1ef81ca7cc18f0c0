import {
  AuthenticationError,
  fetchAllocations,
  fetchComparison,
  fetchOverview,
  fetchUsage,
  getToken,
  hasSession,
  signIn,
  signOut,
} from "./api.js";
import { getElement, getTypedElement, setChildren } from "./dom.js";
import { renderHistories, renderHistoryMessage } from "./histories.js";
import { clearOverview, renderOverview, renderOverviewError, withdrawHealth } from "./overview.js";
import { renderLargestAllocations, renderUsageMessage } from "./space.js";

const POLL_INTERVAL_MS = 3000;
/** A ranking reads the size of every allocation. */
const USAGE_INTERVAL_MS = 15_000;
/** The health is withdrawn if a request for it takes longer than a health check can. */
const OVERDUE_MS = 6000;

const allocationInput = getTypedElement("allocation", HTMLInputElement);
let comparedName = "";
let isPolling = false;
let usageDueTime = 0;

/**
 * Runs action. If the session has ended, it drops the cluster's data and shows the sign-in form.
 * @param {() => Promise<void>} action
 * @param {(message: string) => void} renderError
 */
async function runRequest(action, renderError) {
  const token = getToken();
  try {
    await action();
  } catch (error) {
    if (token !== getToken()) return; // The request belongs to an earlier session.
    if (error instanceof AuthenticationError && hasSession()) {
      await endSession();
    } else {
      renderError(error instanceof Error ? error.message : String(error));
    }
  }
}

/** Needs no answer to show the form, because the controller may hang. */
async function endSession() {
  const request = signOut();
  comparedName = allocationInput.value = allocationInput.placeholder = "";
  clearOverview();
  renderHistoryMessage("");
  setChildren("allocation-names");
  setChildren("sign-in-error");
  getElement("dashboard").hidden = true;
  getElement("sign-in").hidden = false;
  await request.catch(() =>
    setChildren("sign-in-error", "The controller did not confirm the sign-out, so the session's token may stay valid for an hour."),
  );
}

async function refreshOverview() {
  const timer = setTimeout(() => hasSession() && renderOverviewError(`none for ${OVERDUE_MS / 1000} s`), OVERDUE_MS);
  const overview = await fetchOverview().finally(() => clearTimeout(timer));
  if (hasSession()) renderOverview(overview);
}

/**
 * A hidden page sends nothing, because each overview makes every node sync and report.
 * @param {() => Promise<void>} refresh
 */
async function pollWhileVisible(refresh) {
  for (;;) {
    if (!document.hidden && hasSession()) await refresh();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function refreshUsage() {
  if (performance.now() < usageDueTime) return;
  usageDueTime = performance.now() + USAGE_INTERVAL_MS;
  const allocations = await fetchUsage();
  if (hasSession()) renderLargestAllocations(allocations);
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
  usageDueTime = 0;
  const refreshes = [
    () => runRequest(refreshOverview, renderOverviewError),
    () => runRequest(refreshHistories, renderHistoryMessage),
    () => runRequest(refreshUsage, renderUsageMessage),
  ];
  refreshes.forEach(isPolling ? (refresh) => refresh() : pollWhileVisible);
  isPolling = true;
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
// A hidden page does not poll, so it must claim no health until its next answer.
document.addEventListener("visibilitychange", () => {
  document.title = "Ostraka";
  if (!hasSession()) return;
  withdrawHealth();
  if (!document.hidden) runRequest(refreshOverview, renderOverviewError);
});

if (hasSession()) {
  showDashboard();
} else {
  getElement("sign-in").hidden = false;
}
