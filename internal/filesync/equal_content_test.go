package filesync

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

func testEqualMD5IsNoEvidenceOfEqualContent(f *treeFixture) {
	// Marc Stevens published this MD5 collision. With its padding, it holds for any common suffix.
	original := "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak" +
		"\x80" + strings.Repeat("\x00", 47) + "\x40\x02" + strings.Repeat("\x00", 6)
	colliding := strings.Replace(original, "hAcK", "hEcK", 1)
	for _, size := range []int{len(original), erasure.StripeSize, 2*erasure.StripeSize + 1} {
		for storedPrefix, expectedConflictCount := range map[string]int{original: 0, colliding: 1} {
			tree := strconv.Itoa(size) + "-" + strconv.Itoa(expectedConflictCount)
			suffix := strings.Repeat("x", size-len(original))
			uploadScene := func(directory, content string) (conflictCount int) {
				require.NoError(f, os.WriteFile(filepath.Join(directory, "scene"), []byte(content), 0o644))
				summary, err := runTransfer(f.Context(), f.allocation, directory, tree, f.makeOptions(plan.Policy{IsUpload: true}, nil))
				require.NoError(f, err)
				return summary.ConflictCount
			}
			workingCopy := f.TempDir()
			require.Zero(f, uploadScene(workingCopy, original+suffix))
			first, err := f.allocation.Stat(f.Context(), tree+"/scene")
			require.NoError(f, err)
			options := client.PutOptions{Attributes: first.Attributes}
			second, err := f.allocation.PutBytes(f.Context(), tree+"/scene", []byte(storedPrefix+suffix), options)
			require.NoError(f, err)
			require.Equal(f, first.ETag, second.ETag)

			require.Equal(f, expectedConflictCount, uploadScene(f.TempDir(), original+suffix), "%s without a record", tree)
			require.Equal(f, expectedConflictCount, uploadScene(workingCopy, "edited"), "%s with a record", tree)
		}
	}
}
