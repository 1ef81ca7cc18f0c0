// Package browser tests the dashboard of a cluster of real processes in headless Chromium.
//
// scripts/install-browser-tools.sh installs what it needs. Without that, the test is skipped, unless OSTRAKA_REQUIRE_BROWSER
// is set, as it is in CI. CHROMIUM names the browser if `chromium` is not on PATH, and SCREENSHOT_DIRECTORY receives screenshots.
package browser
