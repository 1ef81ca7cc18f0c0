// Package frames times saves and opens of frames beside impaired members. docs/performance.md has the command and the results.
package frames
