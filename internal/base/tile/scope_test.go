package tile

import (
	"slices"
	"strings"
	"testing"
)

func TestScopeSelectsWholeNames(t *testing.T) {
	keys := strings.Fields("study-1 study-1.dzi study-1/ study-1/a study-1_files/0/0 study-10 study-10/a study-1.5/a study-1.dzi.old study-1_files2/a study-1_b/a study- a/study-1")
	for scope, expected := range map[Scope][]string{"": keys, "study-1": keys[:5], "study-1/": keys[2:4], "study-1.dzi": keys[1:2], "stud": nil} {
		singleKeys, prefixes := scope.Expand()
		for _, key := range keys {
			isUnderPrefix := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
			isExpected := slices.Contains(expected, key)
			if scope.Contains(key) != isExpected || (isUnderPrefix || slices.Contains(singleKeys, key)) != isExpected {
				t.Errorf("scope %q: Contains(%q) = %v, Expand = %q, %q; expected %v", scope, key, scope.Contains(key), singleKeys, prefixes, isExpected)
			}
			if scope.ContainsPrefix(key) != isUnderPrefix {
				t.Errorf("scope %q: ContainsPrefix(%q) = %v", scope, key, !isUnderPrefix)
			}
		}
	}
}
