// Package uploads tests the staging of large files beside faults, on real processes.
package uploads
