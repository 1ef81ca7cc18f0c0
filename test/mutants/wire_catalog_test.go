//go:build !race

package mutants

const goldenBytesTest = "internal/replication/wire.TestGoldenBytes"

// A Code method both encodes and decodes, so the processes of one build agree on an exchange of its fields.
var _ = registerMutants([]mutant{
	{"wire-accept-fields-exchanged", goldenBytesTest, []edit{
		{"replication/wire/voting.go", "	c.Bool(&m.Recovery)\n", ""},
		{"replication/wire/voting.go", "	codec.Uint(c, &m.Certified)\n", "	c.Bool(&m.Recovery)\n	codec.Uint(c, &m.Certified)\n"},
	}},
	{"wire-read-booleans-exchanged", goldenBytesTest, []edit{
		{"replication/wire/reads.go", "c.Bool(&m.WithAnswer)\n	c.Bool(&m.WithFragment)", "c.Bool(&m.WithFragment)\n	c.Bool(&m.WithAnswer)"},
	}},
	{"wire-field-not-encoded", "internal/replication/wire.TestEveryFieldIsEncodedOrLocal", []edit{
		{"replication/wire/voting.go", "	Decided    history.Head\n", "	Decided    history.Head\n	Added      uint64\n"},
	}},
})
