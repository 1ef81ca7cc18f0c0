// Package space tests collection, pruning, full disks and placement by bytes, on real processes.
package space
