// Package recovery decides how far the controllers may trust their state, and merges the nodes' recovery records into it.
package recovery
