package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/audit"
)

func TestAuditLineNamesTheWholeSubject(t *testing.T) {
	for expected, record := range map[string]audit.Record{
		"film":                          {},
		"film/plates/":                  {Path: "plates/"},
		`film/a\u000ab`:                 {Path: "a\nb"},
		"film/copy from film/final.mov": {Path: "copy", Source: "final.mov"},
	} {
		var output strings.Builder
		record.Allocation, record.Result = "film", audit.ResultOK
		writeAuditRecord(&output, record)
		_, subject, _ := strings.Cut(output.String(), "  ok  ")
		require.Equal(t, expected+"\n", subject)
	}
}
