package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// drainStatusInterval is long, because a status asks every node.
const drainStatusInterval = 3 * time.Second

// drainProgress prints what the drains of some nodes wait for, whenever that changes.
type drainProgress struct {
	command    *cobra.Command
	connection *client.Client
	names      []string
	queriedAt  time.Time
	printed    []client.Finding
}

func (p *drainProgress) printChanges() {
	if time.Since(p.queriedAt) < drainStatusInterval {
		return
	}
	status, err := p.connection.GetStatus(p.command.Context())
	p.queriedAt = time.Now()
	if err != nil {
		return // The poll of the nodes reports a lasting error.
	}
	findings := slices.DeleteFunc(status.Findings, func(finding client.Finding) bool { return !p.isAboutDrain(finding) })
	for _, finding := range findings {
		if !slices.Contains(p.printed, finding) {
			p.command.PrintErrln(escapeText(finding.String()))
		}
	}
	p.printed = findings
}

func (p *drainProgress) isAboutDrain(finding client.Finding) bool {
	isAboutMove := finding.Kind == api.FindingMoveBlocked || finding.Kind == api.FindingMoveRunning
	return isAboutMove && slices.ContainsFunc(p.names, func(name string) bool { return finding.Subject == "node "+name })
}
