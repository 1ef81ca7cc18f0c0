// Package harddisks counts the disk work of operations, on real processes with emulated hard disks.
package harddisks
