package history

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// expandListing checks the form of a page, and adds a read to each key in the page's range.
// coveredKeys is the sorted keys of the record that have the listing's prefix.
func expandListing(operation *Operation, coveredKeys []string, accessesByKey map[string][]access) []Violation {
	page := operation.Page
	if problem := findPageProblem(operation); problem != "" {
		return []Violation{{MalformedListing, operation.Key, fmt.Sprintf("%s: %v", problem, operation)}}
	}

	var violations []Violation
	var lastName string
	entries := make(map[string]Entry, len(page.Entries))
	for _, entry := range page.Entries {
		entries[entry.Key] = entry
		lastName = entry.Key
		if accessesByKey[entry.Key] == nil {
			violations = append(violations, Violation{WrongContent, entry.Key, fmt.Sprintf("no put has this key: %v", operation)})
		}
	}
	for _, commonPrefix := range page.CommonPrefixes {
		lastName = max(lastName, commonPrefix)
		hasTile := slices.ContainsFunc(selectPrefix(coveredKeys, commonPrefix), func(key string) bool {
			return mayExist(accessesByKey[key], operation)
		})
		if !hasTile {
			violations = append(violations, Violation{StaleValue, commonPrefix, fmt.Sprintf("the common prefix has no tile: %v", operation)})
		}
	}

	for _, key := range coveredKeys[sort.SearchStrings(coveredKeys, page.StartAfter):] {
		name, _ := foldKey(operation, key)
		if page.IsTruncated && name > lastName {
			break
		}
		// A common prefix does not say which of its keys exist.
		if _, isFolded := slices.BinarySearch(page.CommonPrefixes, name); isFolded || name <= page.StartAfter {
			continue
		}
		accessesByKey[key] = append(accessesByKey[key], access{operation, entries[key].Value, entries[key].Size})
	}
	return violations
}

// foldKey returns the name under which listing shows key: the key itself, or its common prefix.
func foldKey(listing *Operation, key string) (name string, isFolded bool) {
	delimiter := listing.Page.Delimiter
	index := strings.Index(key[len(listing.Key):], delimiter)
	if delimiter == "" || index < 0 {
		return key, false
	}
	return key[:len(listing.Key)+index+len(delimiter)], true
}

// findPageProblem describes how a page contradicts its request, or returns "".
func findPageProblem(listing *Operation) string {
	page := listing.Page
	if page.IsTruncated && len(page.Entries)+len(page.CommonPrefixes) == 0 {
		return "the page is truncated and empty"
	}
	keys := make([]string, len(page.Entries))
	for index, entry := range page.Entries {
		keys[index] = entry.Key
	}
	if problem := findNameProblem(listing, keys, false); problem != "" {
		return problem
	}
	return findNameProblem(listing, page.CommonPrefixes, true)
}

func findNameProblem(listing *Operation, names []string, areCommonPrefixes bool) string {
	previous := listing.Page.StartAfter
	for _, name := range names {
		if name <= previous {
			return fmt.Sprintf("%q is not after %q", name, previous)
		}
		if !strings.HasPrefix(name, listing.Key) {
			return fmt.Sprintf("%q is outside the prefix", name)
		}
		if folded, isFolded := foldKey(listing, name); folded != name || isFolded != areCommonPrefixes {
			return fmt.Sprintf("%q does not match delimiter %q", name, listing.Page.Delimiter)
		}
		previous = name
	}
	return ""
}

// mayExist reports whether a put among accesses was called before listing returned, and was not
// followed by a delete that was acknowledged before listing was called.
func mayExist(accesses []access, listing *Operation) bool {
	return slices.ContainsFunc(accesses, func(candidate access) bool {
		put := candidate.operation
		if put.Kind != Put || isRejected(put) || put.Call > listing.Return {
			return false
		}
		return !slices.ContainsFunc(accesses, func(other access) bool {
			deletion := other.operation
			return (deletion.Kind == Delete || deletion.Kind == DeletePrefix) && deletion.Outcome == OK &&
				deletion.Call > put.Return && deletion.Return < listing.Call
		})
	})
}
