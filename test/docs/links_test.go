// Package docs checks the Markdown files of the repository.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readPages returns the text of each Markdown file, without its code blocks.
func readPages(t *testing.T, files fs.FS) map[string]string {
	t.Helper()
	pages := map[string]string{}
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if base := path.Base(name); (base == ".git" || base == "node_modules") && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		content, err := fs.ReadFile(files, name)
		pages[name] = codeBlockPattern.ReplaceAllString(string(content), "")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(match []string) bool {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		return strings.ReplaceAll(heading, " ", "-") == anchor
	})
}

// findBrokenLinks returns the relative links whose file or heading does not exist.
func findBrokenLinks(t *testing.T, files fs.FS) []string {
	t.Helper()
	var broken []string
	pages := readPages(t, files)
	for name, page := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(page, ""), -1) {
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			if _, err := fs.Stat(files, target); err != nil || anchor != "" && !hasAnchor(pages[target], anchor) {
				broken = append(broken, name+": "+match[1])
			}
		}
	}
	slices.Sort(broken)
	return broken
}

func TestLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, repository) {
		t.Errorf("broken link in %s", link)
	}
}

func TestMissingFilesAndHeadingsAreFound(t *testing.T) {
	files := fstest.MapFS{
		"a.md":      {Data: []byte("# A\n[1](docs/b.md#run-it-now) [2](docs/b.md#a) [3](c.md) [4](#a) `[5](d.md)`")},
		"docs/b.md": {Data: []byte("## Run `it`, now\n[6](../a.md) [7](https://example.com)")},
	}
	expected := []string{"a.md: c.md", "a.md: docs/b.md#a"}
	if broken := findBrokenLinks(t, files); !slices.Equal(broken, expected) {
		t.Errorf("the broken links are %q, expected %q", broken, expected)
	}
}
