// Package layers checks the source against the table of layers in docs/architecture.md.
package layers
