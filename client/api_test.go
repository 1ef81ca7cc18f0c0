package client_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/picoleta/ostraka/client"
)

// Another module cannot import an internal package, so it can name such a type only through an alias.
func TestInternalTypesOfTheAPIHaveAliases(t *testing.T) {
	hasAlias := map[reflect.Type]bool{}
	for _, alias := range []any{
		new(client.Access), new(client.AllocationID), new(client.DomainCost), new(client.Epoch), new(client.Gateway), new(client.GatewayID),
		new(client.Grant), new(client.GroupID), new(client.Health), new(client.Key), new(client.KeyOptions), new(client.Node),
		new(client.NodeID), new(client.NodeRepair), new(client.NodeState), new(client.RepairBacklog), new(client.RepairStatus),
		new(client.ScrubStatus), new(client.Secret), new(client.Status), new(client.UnrebuildableFile),
		new(client.ControllerStatus), new(client.Finding), new(client.FindingCount), new(client.FindingKind),
		new(client.Build), new(client.BuildCount), new(client.WireVersion),
	} {
		hasAlias[reflect.TypeOf(alias).Elem()] = true
	}
	reachable := map[reflect.Type]bool{}
	collectReachableTypes(reflect.TypeOf(client.Open), reachable)
	for exposed := range reachable {
		if isInternalType(exposed) {
			assert.True(t, hasAlias[exposed], "%s has no alias in package client", exposed)
		}
	}
}

func isInternalType(candidate reflect.Type) bool {
	return strings.Contains(candidate.PkgPath(), "/internal/")
}

// collectReachableTypes adds root and the types of its elements, parameters, results, exported fields and methods.
func collectReachableTypes(root reflect.Type, reachable map[reflect.Type]bool) {
	if reachable[root] {
		return
	}
	reachable[root] = true
	// The methods of an aliased type serve the cluster's own processes.
	if root.Kind() == reflect.Pointer && !isInternalType(root.Elem()) {
		for method := range root.Methods() {
			collectReachableTypes(method.Type, reachable)
		}
	}
	switch root.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectReachableTypes(root.Elem(), reachable)
	case reflect.Func:
		for parameter := range root.Ins() {
			collectReachableTypes(parameter, reachable)
		}
		for result := range root.Outs() {
			collectReachableTypes(result, reachable)
		}
	case reflect.Struct:
		// An embedded struct needs no name, because its fields are promoted.
		for _, field := range reflect.VisibleFields(root) {
			if field.IsExported() && !field.Anonymous {
				collectReachableTypes(field.Type, reachable)
			}
		}
	default:
	}
}
