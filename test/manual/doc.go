// Package manual checks the links of the README, the changelog and docs/, and the index of the journal.
package manual
