package api

import (
	"encoding/json"
	"net/http"
	"regexp"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// BuildHeader has the sender's cluster.Build in each request and response, as JSON.
	BuildHeader = "Ostraka-Build"
	// PathPrefix precedes Endpoint.Path in a URL.
	PathPrefix = "/api"
)

// ErrIncompatible means that the caller's build is too old or too new for the cluster. The request was not applied.
const ErrIncompatible ErrorCode = "incompatible version"

var (
	releasePattern  = regexp.MustCompile(`^[A-Za-z0-9.+-]{1,64}$`)
	encodedBuild, _ = json.Marshal(wire.GetBuild()) // It has only a string and integers.
)

// BuildCount is the number of processes of each role that last ran one build.
type BuildCount struct {
	cluster.Build
	Controllers int `json:"controllers"`
	Nodes       int `json:"nodes"`
	Gateways    int `json:"gateways"`
}

// SetBuildHeader names the build of this process.
func SetBuildHeader(header http.Header) { header.Set(BuildHeader, string(encodedBuild)) }

// ParseBuildHeader returns the build of the process that sent header.
func ParseBuildHeader(header http.Header) (build cluster.Build, err error) {
	encoded := header.Get(BuildHeader)
	if encoded == "" {
		return build, NewError(ErrIncompatible, "the request has no header %s; upgrade its sender to release %s", BuildHeader, wire.GetBuild())
	}
	if encoded == string(encodedBuild) {
		return wire.GetBuild(), nil
	}
	isValid := json.Unmarshal([]byte(encoded), &build) == nil && releasePattern.MatchString(build.Release)
	if !isValid || build.MinVersion == 0 || build.MinVersion > build.MaxVersion {
		return build, NewError(ErrInvalidArgument, "header %s is %.200q, expected a release and a range of versions", BuildHeader, encoded)
	}
	return build, nil
}
