// Package status tests the findings of the status, on real processes.
package status
