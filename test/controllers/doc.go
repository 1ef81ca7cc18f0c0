// Package controllers tests the backup, loss and recovery of the controllers, on real processes.
package controllers
