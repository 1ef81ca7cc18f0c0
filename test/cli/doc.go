// Package cli tests the commands on files, trees, working copies, history and snapshots, on real processes.
package cli
