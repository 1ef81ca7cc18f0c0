package filesync

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestEqualMD5IsNoEvidenceOfEqualContent(t *testing.T) {
	// Marc Stevens published this MD5 collision. With its padding, it holds for any common suffix.
	original := "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak" +
		"\x80" + strings.Repeat("\x00", 47) + "\x40\x02" + strings.Repeat("\x00", 6)
	colliding := strings.Replace(original, "hAcK", "hEcK", 1)
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	for _, size := range []int{len(original), erasure.StripeSize, 2*erasure.StripeSize + 1} {
		for storedPrefix, expectedConflictCount := range map[string]int{original: 0, colliding: 1} {
			tree := strconv.Itoa(size) + "-" + strconv.Itoa(expectedConflictCount)
			suffix := strings.Repeat("x", size-len(original))
			uploadScene := func(directory, content string) (conflictCount int) {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "scene"), []byte(content), 0o644))
				summary, err := runTransfer(t.Context(), f.Allocation, directory, tree, Options{
					Policy: plan.Policy{IsUpload: true}, IsRecursive: true, Progress: &testProgress{t.Logf, func() {}, func() {}},
				})
				require.NoError(t, err)
				return summary.ConflictCount
			}
			workingCopy := t.TempDir()
			require.Zero(t, uploadScene(workingCopy, original+suffix))
			first, err := f.Stat(t.Context(), tree+"/scene")
			require.NoError(t, err)
			options := client.PutOptions{ComputeMD5: true, Attributes: first.Attributes}
			second, err := f.PutBytes(t.Context(), tree+"/scene", []byte(storedPrefix+suffix), options)
			require.NoError(t, err)
			require.Equal(t, first.ETag, second.ETag)

			require.Equal(t, expectedConflictCount, uploadScene(t.TempDir(), original+suffix), "%s without a record", tree)
			require.Equal(t, expectedConflictCount, uploadScene(workingCopy, "edited"), "%s with a record", tree)
		}
	}
}
