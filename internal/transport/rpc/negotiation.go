package rpc

import (
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The client offers one ALPN name for each of its wire versions. The server lists its own from the highest down,
// and crypto/tls selects the server's first that the client has offered, so the negotiation costs no round trip.

const protocolFormat = "ostraka/%d/%s"

var classNames = [classCount]string{"foreground", "bulk", "repair", "probe"}

// listProtocols returns the ALPN names of build for the named classes, starting with the highest version.
func listProtocols(build cluster.Build, names ...string) (protocols []string) {
	for version := build.MaxVersion; version >= build.MinVersion; version-- {
		for _, name := range names {
			protocols = append(protocols, fmt.Sprintf(protocolFormat, version, name))
		}
	}
	return protocols
}

// parseProtocol returns version 0 for a name that no release offers.
func parseProtocol(protocol string) (version wire.Version, className string) {
	if _, err := fmt.Sscanf(protocol, protocolFormat, &version, &className); err != nil {
		return 0, ""
	}
	return version, className
}

// GetVersion returns the wire version of an established connection.
func GetVersion(state tls.ConnectionState) wire.Version {
	version, _ := parseProtocol(state.NegotiatedProtocol)
	return version
}

// newServerTLSConfig completes the handshake also without a common version, because the TLS alert
// that would end it has no text. identifyProtocol then gives the client an error that names both versions.
func newServerTLSConfig(base *tls.Config, build cluster.Build) *tls.Config {
	config := adaptTLSConfig(base, listProtocols(build, classNames[:]...))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.ContainsFunc(hello.SupportedProtos, func(protocol string) bool { return slices.Contains(config.NextProtos, protocol) }) {
			return config, nil
		}
		return adaptTLSConfig(base, hello.SupportedProtos), nil
	}
	return config
}

// identifyProtocol returns the version and the class of a connection that a server of build can serve.
func identifyProtocol(protocol string, build cluster.Build) (wire.Version, wire.TrafficClass, error) {
	version, className := parseProtocol(protocol)
	index := slices.Index(classNames[:], className)
	if !build.Supports(version) || index < 0 {
		return 0, 0, fmt.Errorf("incompatible version: the server is release %s, and the client asks for wire version %d (%.40q)",
			build, version, protocol)
	}
	return version, wire.TrafficClass(index), nil
}
