// Package deployment tests `ostraka dev`, the systemd units, signals and the monitoring ports.
package deployment
