// Package s3clients tests a cluster of real processes with unmodified S3 clients in their default settings.
//
// scripts/install-s3-clients.sh installs the clients, and scripts/install-browser-tools.sh the one from npm.
// The test of one that is missing is skipped, unless OSTRAKA_REQUIRE_S3_CLIENTS is set, as it is in CI.
package s3clients
