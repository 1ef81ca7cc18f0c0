// Package faults has the short run of the faulttest command. docs/guarantees.md describes the command and its checks.
package faults
