//go:build !race

package mutants

const rejoinFile = "controlplane/server/rejoin.go"

var _ = registerMutants([]mutant{
	{"generation-keeps-position", "internal/controlplane/server.TestDiskOfAnEarlierGenerationRejoinsTheRunningControllers", []edit{
		{rejoinFile, "= generation, 0, map", "= generation, own.Position, map"},
	}},
})
