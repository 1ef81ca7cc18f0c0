// Package repair tests repair and the scrub, on real processes.
package repair
