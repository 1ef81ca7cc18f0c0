package gc_test

import (
	"bytes"
	"log"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// captureLog applies to the nodes that start later. Its test must not be parallel.
func captureLog(t *testing.T) *bytes.Buffer {
	output, logger, writer, flags := new(bytes.Buffer), slog.Default(), log.Writer(), log.Flags()
	slog.SetDefault(slog.New(slog.NewTextHandler(output, nil)))
	t.Cleanup(func() {
		slog.SetDefault(logger)
		log.SetOutput(writer)
		log.SetFlags(flags)
	})
	return output
}

func TestWarningAdvisesChangingOnlyALostFile(t *testing.T) {
	for name, test := range map[string]struct {
		loseFile     func(*fixture)
		expectedText string
	}{
		"not renamed": {func(f *fixture) {
			f.overwriteFile("draft", 2)
			f.loseFile("draft")
		}, " path=draft restorable_version="},
		"renamed": {func(f *fixture) { f.renameLostFile(0) }, " former_path=shots/scene\n"},
		"former path reused": {func(f *fixture) {
			f.renameLostFile(0)
			f.client.Put("shots/scene", "unrelated")
		}, " former_path=shots/scene\n"},
		"replaced at the target": {func(f *fixture) {
			f.renameUneditedPinnedFile()
			f.client.Put("final", "replacement")
			f.Clock.Advance(5 * time.Minute)
			f.loseFile("final")
			f.deleteSnapshot("first")
		}, " former_path=draft\n"},
	} {
		t.Run(name, func(t *testing.T) {
			output, f := captureLog(t), newFixture(t, time.Second)
			test.loseFile(f)
			f.Clock.Advance(5 * time.Minute)
			require.Contains(t, output.String(), test.expectedText)
			if name != "not renamed" {
				require.NotContains(t, output.String(), "restore or delete it")
			}
		})
	}
}
