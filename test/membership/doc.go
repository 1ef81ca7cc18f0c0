// Package membership tests how nodes join, drain and are replaced, on real processes.
package membership
