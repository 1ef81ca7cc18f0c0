// Package layers checks the source against the tables of parts and layers in docs/architecture.md.
package layers
