package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// listBoundedPaths follows the continuations of query, and returns the paths and the number of answers.
func listBoundedPaths(t *testing.T, r *testReplica, query Query) (paths []string, answerCount int) {
	query.IsScanBounded = true
	for {
		answer := r.runQuery(query)
		answerCount++
		if query.ScanPosition = answer.ScanPosition; answer.ScanPosition != "" {
			continue
		}
		for _, entry := range answer.Entries {
			paths, query.StartAfter = append(paths, entry.Path), entry.Path
		}
		if !answer.Truncated {
			return paths, answerCount
		}
		require.NotEmpty(t, answer.Entries)
	}
}

func TestListingOfAnEarlierVersionSkipsABoundedNumberOfPaths(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "1"), makePut("mixed/old", "2"), makePut("z", "3"))
	version := r.state.Head.Version
	var changes []Change
	for index := range 2*maxSkippedPaths + 10 {
		changes = append(changes, makePut(fmt.Sprint("mixed/new-", index), ""), makePut(fmt.Sprint("new/", index), ""))
	}
	r.commitChanges(append(changes, makeDelete("mixed/old"))...)
	for name, test := range map[string]struct {
		query    Query
		expected []string
	}{
		"flat":             {Query{Kind: QueryList}, []string{"a", "mixed/old", "z"}},
		"delimiter":        {Query{Kind: QueryList, Delimiter: "/"}, []string{"a", "mixed/", "z"}},
		"after a prefix":   {Query{Kind: QueryList, Delimiter: "/", StartAfter: "mixed/"}, []string{"z"}},
		"only newer files": {Query{Kind: QueryList, Path: "new/"}, nil},
		"found directory":  {Query{Kind: QueryFile, Path: "mixed", FallbackSuffix: ".link"}, []string{"mixed/"}},
		"absent directory": {Query{Kind: QueryFile, Path: "new", FallbackSuffix: ".link"}, nil},
	} {
		test.query.AtVersion, test.query.Version = true, version
		paths, answerCount := listBoundedPaths(t, r, test.query)
		require.Equal(t, test.expected, paths, name)
		require.GreaterOrEqual(t, answerCount, 3, name)
		require.Empty(t, r.runQuery(test.query).ScanPosition, "%s: a client of the format 3 release cannot decode a position", name)
	}
}
