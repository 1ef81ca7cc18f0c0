// Package upgrade tests that the data of each release opens, and that upgrades roll.
package upgrade
