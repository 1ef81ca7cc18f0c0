// dashboard_test.go starts the cluster and runs this file. Each test continues from the state that the previous one left.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, renameSync } from "node:fs";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM, CLUSTER_DIRECTORY = "", PROGRAM = "", SCREENSHOT_DIRECTORY } = process.env;
const MARKUP_PATH = `<img src=x onerror="document.title='injected'">.txt`;

/** @returns {{dashboard: string, access_key: string, secret_key: string, processes: {name: string, pid: number, data_dir: string}[]}} */
const readManifest = () => JSON.parse(readFileSync(`${CLUSTER_DIRECTORY}/cluster.json`, "utf8"));

/** @param {string[]} commandArguments */
const runCommand = (...commandArguments) => execFileSync(PROGRAM, commandArguments, { input: "content", encoding: "utf8" });

/** @type {(signal: string, ...names: string[]) => void} */
function signalProcesses(signal, ...names) {
  for (const { pid } of readManifest().processes.filter(({ name }) => names.includes(name))) process.kill(pid, signal);
}

/** @param {string[]} names */
const killProcesses = (...names) => signalProcesses("SIGKILL", ...names);

const manifest = readManifest();
const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-quic"] });
after(() => browser.close());
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
page.setDefaultTimeout(60_000);

/** @type {string[]} */
const requestedURLs = [];
/** @type {string[]} */
const pageErrors = [];
page.on("request", (request) => requestedURLs.push(request.url()));
page.on("pageerror", (error) => pageErrors.push(error.message));
page.on("console", (message) => {
  if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) pageErrors.push(message.text());
});

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const waitForText = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @param {string} name */
async function saveScreenshot(name) {
  if (SCREENSHOT_DIRECTORY) await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${name}.png`, fullPage: true, caret: "initial" });
}

/** @param {{access_key: string, secret_key: string}} key */
async function signIn(key) {
  await page.getByLabel("Access key").fill(key.access_key);
  await page.getByLabel("Secret key").fill(key.secret_key);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** @param {string} name */
async function selectAllocation(name) {
  await page.getByLabel("Allocation", { exact: true }).fill(name);
  await page.getByRole("button", { name: "Compare" }).click();
}

test("a wrong secret and a user's key are refused", async () => {
  await page.goto(manifest.dashboard);
  await signIn({ ...manifest, secret_key: "x".repeat(40) });
  await waitForText("#sign-in-error", "secret is wrong");
  await signIn({ ...manifest, secret_key: "x".repeat(39) });
  await waitForText("#sign-in-error", "has 39 bytes, and must be 40 letters");
  await signIn(JSON.parse(runCommand("key", "create", "user", "--json")));
  await waitForText("#sign-in-error", "not an admin key");
  await saveScreenshot("sign-in");
});

test("a new cluster is healthy and empty", async () => {
  await signIn({ access_key: ` ${manifest.access_key} `, secret_key: `${manifest.secret_key} ` });
  await waitForText("#health", /^healthy$/);
  await waitForText("#history-summary", "No allocation");
  assert.equal(await page.locator(".node.good").count(), 10);
  await waitForText("#figures", /Controllers up3 \/ 3controller-\d leads/);
  await saveScreenshot("empty");
});

test("the histories are equal, and a path stays text", async () => {
  runCommand("allocation", "create", "film");
  for (const path of ["scene-1.exr", "scene-2.exr", MARKUP_PATH]) runCommand("put", "-", `film/${path}`);
  runCommand("status", "--wait-healthy");
  const [member] = JSON.parse(runCommand("allocation", "inspect", "film", "--json")).members;
  await selectAllocation("<b>absent</b>");
  await waitForText("#history-summary", "<b>absent</b>");
  await selectAllocation("film");
  await waitForText("#history-summary", `10 of 10 members have version ${member.version}`);
  assert.equal(await page.locator(`#histories td.good[title="${member.history_hash}"]`).count(), 10);
  assert.equal(await page.locator("#histories td.good").count(), 10 * member.version);
  await waitForText("#histories", MARKUP_PATH);
  assert.equal(await page.locator("main img, main b").count(), 0);
  await waitForText("#redundancy", /^10 of 101/);
  await saveScreenshot("healthy");
});

test("a refused put is marked", async () => {
  assert.throws(() => runCommand("put", "--if-absent", "-", "film/scene-1.exr"));
  await selectAllocation("film");
  await waitForText("#histories", "put scene-1.exr, 1 refused");
  runCommand("status", "--wait-healthy");
});

test("a page that was hidden has no health until its next answer", async () => {
  const texts = await page.evaluate(() => {
    document.dispatchEvent(new Event("visibilitychange"));
    return [document.title, document.getElementById("health")?.textContent];
  });
  assert.deepEqual(texts, ["Ostraka", "unknown"]);
  await waitForText("#health", /^healthy$/);
});

test("the data groups of an allocation are summarized", async () => {
  await page.route("**/api/histories?*", async (route) => {
    const json = await (await route.fetch()).json();
    const members = json.members.map((/** @type {{node: string}} */ member) => ({
      ...member,
      version: 1,
      missing_fragments: 0,
      state: member.node === "node-3" ? "down" : "voting",
    }));
    await route.fulfill({ json: { ...json, data_groups: [{ group: 7, members }] } });
  });
  await selectAllocation("film");
  await waitForText("#history-summary", "Data group 7: 9 of 10 members are complete, node-3 is down.");
  await page.unrouteAll({ behavior: "wait" });
});

test("a long name leaves the sizes of an allocation visible", async () => {
  const name = "feature-film-final-renders-x";
  const size = 123_456_789_012;
  await page.route("**/api/usage", (route) =>
    route.fulfill({ json: [{ name, files: 1_234_567, bytes: size, retained_bytes: size, stored_bytes: size }] }),
  );
  await page.reload();
  await waitForText("#largest-allocations", name);
  const overflow = await page.locator(".scrollable:has(#largest-allocations)").evaluate((card) => card.scrollWidth - card.clientWidth);
  assert.equal(overflow, 0);
  await saveScreenshot("long-name");
  await page.unrouteAll({ behavior: "wait" });
});

test("nodes that are down show in the map, the redundancy and the histories", async () => {
  killProcesses("node-2", "node-7");
  await waitForText("#findings li.warning", /node node-2: is down.*Next step: start it/);
  await waitForText("#findings li.warning", "node node-7: is down");
  await waitForText("#health", "degraded");
  assert.deepEqual(await page.locator(".node.critical span").allTextContents(), ["node-2", "node-7"]);
  await waitForText("#redundancy", /^10 of 1009081/);
  await waitForText("#history-summary", "8 of 10 members");
  await page.getByRole("img", { name: "node-7: down" }).hover();
  await waitForText("#node-detail", "node-7: down");
  await page.mouse.move(0, 0);
  await page.getByRole("img", { name: "node-2: down" }).focus();
  await waitForText("#node-detail", "node-2: down");
  await waitForText("#figures", /Disk use.*on the nodes that are up/);
  await waitForText("#fullest-nodes", /^NodeFillUsedFreenode-\d/);
  await waitForText("#fullest-nodes", "node-7 (down)");
  // A new leader has no report of a node that is down, so the expected use comes from the same leader.
  const { used_bytes } = JSON.parse(runCommand("nodes", "list", "--json")).find(
    (/** @type {{name: string}} */ { name }) => name === "node-7",
  );
  const isShownAsEmpty = /node-7 \(down\)0%0 B/.test((await page.locator("#fullest-nodes").textContent()) ?? "");
  assert.ok(used_bytes === 0 || !isShownAsEmpty);
  await waitForText("#largest-allocations", /^AllocationFilesSizeEarlier versionsStored/);
  await page.getByLabel("Color the nodes by").selectOption("Disk use");
  await waitForText("#map-legend", "< 50%: 8");
  await saveScreenshot("degraded");
});

test("the keyboard reaches the full hashes and the members' errors", async () => {
  await page.locator("summary").focus();
  await page.keyboard.press("Enter");
  await waitForText("#history-details li", /^node-2: .+/);
  await waitForText("#history-details li", /^Version 1 on .*node-0.*: [0-9a-f]{64}$/);
  await waitForText("#history-details li", /^Version 1 on node-[27], node-[27]: The member did not answer/);
  await waitForText("#history-details li", `put ${MARKUP_PATH}`);
});

test("a member that is behind shows with its last version", async () => {
  runCommand("repair", "pause");
  for (let index = 0; index < 12; index++) runCommand("put", "-", `film/frame-${index}.exr`);
  runCommand("dev", "start", "node-2", "--dir", CLUSTER_DIRECTORY);
  await waitForText("#histories th", "node-212 behind");
  assert.equal(await page.locator("#histories td.warning").count(), 10);
  assert.equal(await page.locator("#histories tr:last-child td.good").count(), 9);
  await waitForText("#figures", "repair is paused");
  await waitForText("#findings li.info", "repair: is paused");
  await saveScreenshot("lagging");
});

test("different hashes for one version are flagged", async () => {
  await page.route("**/api/histories?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.versions[0].hashes[json.versions[0].hashes.findIndex(Boolean)] = "f".repeat(64);
    await route.fulfill({ json });
  });
  await selectAllocation("film");
  await waitForText("#history-summary", "different hashes");
  await page.unrouteAll({ behavior: "wait" });
});

test("a member is not called current if too few answer", async () => {
  await page.route("**/api/histories?*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const member of json.members) if (member.node !== "node-0") member.state = "down";
    await route.fulfill({ json });
  });
  await selectAllocation("film");
  await waitForText("#history-summary", "too few members answered");
  await waitForText("#histories th", "node-0may be behind");
  await page.unrouteAll({ behavior: "wait" });
});

test("a node that a finding names is marked, and full disks show in the figures", async () => {
  await page.getByLabel("Color the nodes by").selectOption("State");
  const { data_dir = "" } = readManifest().processes.find(({ name }) => name === "node-2") ?? {};
  const segment = readdirSync(data_dir, { recursive: true, encoding: "utf8" }).find((path) => /^store\/(?!index).*\.log$/.test(path));
  renameSync(`${data_dir}/${segment}`, `${data_dir}/moved-segment`);
  await page.route("**/api/overview", async (route) => {
    const json = await (await route.fetch()).json();
    json.status?.findings.push({ kind: "no_space", severity: "unavailable", subject: "group 1", description: "", next_step: "" });
    await route.fulfill({ json });
  });
  await page.getByRole("img", { name: "node-2: has a finding" }).waitFor();
  await waitForText("#figures", "not writable for lack of space");
  renameSync(`${data_dir}/moved-segment`, `${data_dir}/${segment}`);
  await page.unrouteAll({ behavior: "wait" });
});

test("a controller that hangs withdraws the health, and does not block a sign-out", async () => {
  signalProcesses("SIGSTOP", "controller-0");
  try {
    await waitForText("#overview-error", new RegExp(`controller at ${new URL(manifest.dashboard).host}.*none for 6 s`));
    await waitForText("#health", "unknown");
    await page.getByRole("button", { name: "Sign out" }).click();
    assert.ok(await page.getByLabel("Secret key").isVisible());
    await waitForText("#sign-in-error", "may stay valid");
  } finally {
    signalProcesses("SIGCONT", "controller-0");
  }
  runCommand("status");
  await signIn(manifest);
  await waitForText("#health", "degraded");
});

test("a chart has a gap where a request failed", async () => {
  await page.route("**/api/overview", (route) => route.abort(), { times: 1 });
  await page.locator('#backlog-chart path[d*="h0M"]').waitFor({ state: "attached" });
});

test("a session outlasts a reload, and ends at sign-out or revocation", async () => {
  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  const key = JSON.parse(runCommand("key", "create", "operator", "--admin", "--json"));
  await signIn(key);
  await waitForText("#health", "degraded");
  runCommand("key", "revoke", key.access_key);
  await page.getByLabel("Secret key").waitFor();
  assert.equal(await page.locator(".node").count(), 0);
});

test("a sign-out whose request is dropped shows the form with a warning", async () => {
  await signIn(manifest);
  await waitForText("#health", "degraded");
  await page.route("**/api/session", (route) => route.abort(), { times: 1 });
  await page.getByRole("button", { name: "Sign out" }).click();
  await waitForText("#sign-in-error", "may stay valid");
});

test("a node that is nearly full has a notice, and is marked", async () => {
  await signIn(manifest);
  execFileSync(PROGRAM, ["dev", "start", "node-7", "--dir", CLUSTER_DIRECTORY], { env: { ...process.env, OSTRAKA_CAPACITY: "16MiB" } });
  runCommand("repair", "resume");
  for (let index = 0; !runCommand("status", "--wait-healthy").includes("refuses large saves"); index++) {
    assert.ok(index < 50, "node-7 got no notice");
    execFileSync(PROGRAM, ["put", "-", `film/large-${index}.exr`], { input: Buffer.alloc(3 << 20) });
  }
  await waitForText("#findings li.info", /node node-7: has only \d+ MiB left/);
  await page.getByRole("img", { name: "node-7: has a finding" }).waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
});

test("a controller and a gateway that are down show as findings", async () => {
  await signIn(manifest);
  killProcesses("controller-2", "gateway-0");
  await waitForText("#health", "unavailable");
  await waitForText("#findings li.critical", "every gateway is down");
  await waitForText("#findings li.warning", "controller controller-2: is down");
  await waitForText("#figures", /Controllers up2 \/ 3.*down: controller-2/);
  await saveScreenshot("unavailable");
});

test("with nine nodes down, reads fail and the last member is not called current", async () => {
  killProcesses(...Array.from({ length: 9 }, (_, index) => `node-${index + 1}`));
  await waitForText("#findings li.critical", "refuses saves to its 1 allocation, and reads too");
  await waitForText("#figures", "1 not writable");
  await waitForText("#history-summary", "too few members answered");
  await waitForText("#histories th", "node-0may be behind");
});

test("the health is withdrawn when the controller stops answering", async () => {
  killProcesses("controller-0");
  await waitForText("#health", "unknown");
  await waitForText("#overview-error", `controller at ${new URL(manifest.dashboard).host}`);
  await saveScreenshot("unknown");
});

test("the page loads nothing external, keeps no secret and breaks no policy", async () => {
  assert.deepEqual(
    requestedURLs.filter((url) => !url.startsWith(`${manifest.dashboard}/`) || url.includes(manifest.secret_key)),
    [],
  );
  const stored = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage, document.cookie]));
  assert.ok(!stored.includes(manifest.secret_key));
  assert.deepEqual(pageErrors, []);
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>markup</b>")),
    /TrustedHTML/,
  );
});
