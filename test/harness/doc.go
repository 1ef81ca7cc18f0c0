// Package harness has the fixtures and assertions that the end-to-end tests of several areas share.
package harness
