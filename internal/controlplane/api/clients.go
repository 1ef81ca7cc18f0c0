package api

import (
	"context"
	"math/rand/v2"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/latency"
)

// ListClientsEndpoint lists the clients of all controllers.
var ListClientsEndpoint = Endpoint[Empty, ClientList]{Path: "/v1/clients/list", Wait: 3 * time.Second}

// MaxHostNameLength is that of POSIX.
const MaxHostNameLength = 255

// ClientReport is what a Go client or mount says about itself in each poll of the map.
type ClientReport struct {
	// Instance is random, and identifies the client across its connections.
	Instance uint64 `json:"instance,omitempty"`
	HostName string `json:"host_name,omitempty"`
	// OpenP99 and SaveP99 cover the lookups and the commits since the previous poll. They are in seconds, and 0 without any.
	OpenP99 float32 `json:"open_p99,omitempty"`
	SaveP99 float32 `json:"save_p99,omitempty"`
}

// ClientInfo is a client that is connected to a controller.
type ClientInfo struct {
	KeyID   string `json:"access_key"`
	KeyName string `json:"key_name"`
	Address string `json:"address"`
	Release string `json:"release"`
	ClientReport
}

// ClientList is in order of host name, address and key.
type ClientList struct {
	Clients []ClientInfo `json:"clients"`
	// Unreported names the controllers that did not answer.
	Unreported []string `json:"unreported,omitempty"`
}

// ListClients needs an admin key.
func (c *Client) ListClients(ctx context.Context) (*ClientList, error) {
	return call(ctx, c.transport, ListClientsEndpoint, &Empty{})
}

// clientReporter is safe for concurrent use.
type clientReporter struct {
	identity     ClientReport
	opens, saves latency.Histogram
	sampler      *latency.Sampler
}

func newClientReporter() *clientReporter {
	hostName, _ := os.Hostname() // The list also has the address.
	r := &clientReporter{identity: ClientReport{Instance: uint64(rand.Int64N(1<<53)) + 1, HostName: hostName}}
	r.sampler = latency.NewSampler(map[string]*latency.Histogram{"open": &r.opens, "save": &r.saves})
	return r
}

// makeReport returns nil on nil.
func (r *clientReporter) makeReport() *ClientReport {
	if r == nil {
		return nil
	}
	report, rates := r.identity, r.sampler.GetRates()
	report.OpenP99, report.SaveP99 = float32(rates["open"].Summarize().P99), float32(rates["save"].Summarize().P99)
	return &report
}

// RecordLookup adds the lookup of a file or listing that began at start to the ClientReport. It does nothing on nil.
func (c *Client) RecordLookup(start time.Time) {
	if c != nil && c.reporter != nil {
		c.reporter.opens.AddDuration(time.Since(start))
	}
}

// RecordCommit is RecordLookup for a commit.
func (c *Client) RecordCommit(start time.Time) {
	if c != nil && c.reporter != nil {
		c.reporter.saves.AddDuration(time.Since(start))
	}
}
