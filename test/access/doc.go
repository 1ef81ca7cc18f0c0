// Package access tests keys, grants, revocation and the admission of nodes and gateways, on real processes.
package access
