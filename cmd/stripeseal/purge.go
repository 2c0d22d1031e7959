package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/transport/protocol"
)

const (
	purgePendingExitCode = 3
	purgeNoMatchExitCode = 4
)

type purgeCommand struct {
	prefixFlags
	PrefixFile  string `placeholder:"FILE" help:"Purge up to 1,000 prefixes, one on each line, in place of --prefix. That writes less than separate purges."`
	IsMissingOK bool   `name:"missing-ok" help:"Exit with 0 even if the cluster has no record of the prefix, as for a single key."`
	IsJSON      bool   `name:"json" help:"Print only the receipt, as JSON."`
}

// pendingNodesError lists the IDs of the nodes that may still hold purged tiles.
type pendingNodesError []int

func (e pendingNodesError) Error() string {
	return fmt.Sprintf("purge is pending on the nodes with IDs %v, which are offline, are still erasing, have a failed disk, or cannot store their audit records, as in a full cluster; run it again later", []int(e))
}

// ExitCode implements kong.ExitCoder.
func (pendingNodesError) ExitCode() int { return purgePendingExitCode }

func (c *purgeCommand) Help() string {
	return fmt.Sprintf("Live tiles are kept, so delete them first. Open uploads to the selected keys are aborted. The exit code is 0 when the erasure is complete, %d while nodes are pending, and %d if the cluster has no record that the prefix has had deleted tiles.", purgePendingExitCode, purgeNoMatchExitCode)
}

func (c *purgeCommand) Run(ctx context.Context) error {
	prefixes, description, dial := []string{c.Prefix}, fmt.Sprintf("the prefix %q", c.Prefix), c.dialForPrefix
	if c.PrefixFile != "" {
		var err error
		if prefixes, err = c.readPrefixFile(); err != nil {
			return err
		}
		description, dial = fmt.Sprintf("the prefixes of %q", c.PrefixFile), c.dial
	}
	connection, err := dial(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	isKnown := make([]bool, len(prefixes))
	for index, prefix := range prefixes {
		selected := c.selectPrefix(prefix)
		isKnown[index] = selected.hasOpenUpload(ctx, connection) || selected.hasRetainedTiles(ctx, connection)
	}
	results, err := connection.PurgeBatch(ctx, c.Bucket, prefixes, c.IsPartial)
	switch {
	case errors.Is(err, client.ErrNoSuchBucket):
		return fmt.Errorf("purge %s: %w; to purge a deleted bucket, create it again first", description, err)
	case err != nil && len(results[0].PendingNodes) == 0:
		return fmt.Errorf("purge %s in the bucket %q: %w", description, c.Bucket, err)
	case err != nil:
		fmt.Fprintln(os.Stderr, "note: the purge has stopped early, while nodes are down:", progress.ReplaceControls(err.Error()))
	}
	var firstErr error
	for index, prefix := range prefixes {
		firstErr = cmp.Or(firstErr, c.selectPrefix(prefix).printResult(ctx, connection, results[index], isKnown[index]))
	}
	return firstErr
}

// readPrefixFile skips blank lines, because an empty prefix would select the whole bucket. It refuses a prefix with
// surrounding white space or in another encoding, which --missing-ok would otherwise report as purged.
func (c *purgeCommand) readPrefixFile() ([]string, error) {
	if c.Prefix != "" || c.IsAll {
		return nil, errors.New("--prefix-file cannot be used together with --prefix or --all")
	}
	content, err := os.ReadFile(c.PrefixFile)
	if err != nil {
		return nil, fmt.Errorf("read --prefix-file: %w", err)
	}
	text, _, err := transform.String(unicodeencoding.BOMOverride(transform.Nop), string(content))
	if err != nil {
		return nil, fmt.Errorf("decode --prefix-file %q: %w", c.PrefixFile, err)
	}
	isLineEnd := func(character rune) bool { return character == '\n' || character == '\r' }
	var prefixes []string
	for line := range strings.FieldsFuncSeq(text, isLineEnd) {
		// Files that were concatenated each start with a byte order mark.
		line = strings.TrimPrefix(line, "\ufeff")
		switch trimmed := strings.TrimSpace(line); {
		case trimmed == "":
		case !utf8.ValidString(line) || strings.ContainsFunc(trimmed, isInvisible):
			return nil, fmt.Errorf("--prefix-file %q: the line %q is not plain UTF-8 text; save the file as UTF-8, or pass that prefix with --prefix", c.PrefixFile, line)
		case trimmed == line:
			prefixes = append(prefixes, line)
		default:
			return nil, fmt.Errorf("--prefix-file %q: the line %q starts or ends with white space; remove it, or pass that prefix with --prefix", c.PrefixFile, line)
		}
	}
	if err := (&protocol.PurgeRequest{Prefixes: prefixes}).Validate(); err != nil {
		return nil, fmt.Errorf("--prefix-file %q: %w", c.PrefixFile, err)
	}
	return prefixes, nil
}

// isInvisible reports whether character is a control or format character, or what a decoder gives for invalid bytes.
func isInvisible(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Cf) || character == utf8.RuneError
}

// selectPrefix returns the command for one prefix.
func (c *purgeCommand) selectPrefix(prefix string) *purgeCommand {
	selected := *c
	selected.Prefix = prefix
	return &selected
}

// printResult returns the error that decides the exit code.
func (c *purgeCommand) printResult(
	ctx context.Context, connection *client.Client, result client.PurgeResult, isKnown bool,
) error {
	var matchErr error
	switch hasLiveTile := c.printNotes(ctx, connection, result.Receipt); {
	case isKnown || c.IsAll || len(result.PendingNodes) > 0:
	case !hasLiveTile:
		matchErr = c.checkSelectionKnown(ctx, connection)
	case result.Receipt.PurgeCounts == (protocol.PurgeCounts{}) && !c.hasAuditedDelete(ctx, connection):
		matchErr = errNothingDeleted
	}
	switch {
	case errors.Is(matchErr, errNothingDeleted):
		fmt.Fprintf(c.getNoteOutput(), "warning: %q has live tiles, and no deleted ones were found. Delete the tiles first, and purge again.\n", c.Prefix)
	case matchErr != nil:
		fmt.Fprintf(c.getNoteOutput(), "warning: check the spelling of %q: %s. No node holds a deleted tile with this prefix in the bucket %q now.\n", c.Prefix, progress.ReplaceControls(matchErr.Error()), c.Bucket)
	case len(result.PendingNodes) == 0 && !c.IsJSON:
		fmt.Printf("purge is complete: every node has erased the deleted tiles with the prefix %q in the bucket %q\n", c.Prefix, c.Bucket)
	}
	if err := c.printReceipt(result.Receipt); err != nil {
		return err
	}
	if len(result.PendingNodes) > 0 {
		return pendingNodesError(result.PendingNodes)
	}
	if matchErr != nil && !c.IsMissingOK {
		return unknownSelectionError(c.Prefix)
	}
	return nil
}

func (c *purgeCommand) getNoteOutput() *os.File {
	if c.IsJSON {
		return os.Stderr
	}
	return os.Stdout
}

// printNotes names what the purge has not erased.
func (c *purgeCommand) printNotes(ctx context.Context, connection *client.Client, receipt client.PurgeReceipt) (hasLiveTile bool) {
	output := c.getNoteOutput()
	// A credential without the verbs read and list gets no note.
	_ = c.visitTiles(ctx, connection, func(info client.Info) bool {
		fmt.Fprintf(output, "note: live tiles with this prefix are kept, such as %q; `stripeseal delete` deletes them\n", info.Key)
		hasLiveTile = true
		return false
	})
	if len(receipt.RemovedNodes) > 0 {
		fmt.Fprintf(output, "note: the disks of the removed nodes %v are not erased\n", receipt.RemovedNodes)
	}
	if len(receipt.BoundaryShards) > 0 {
		fmt.Fprintf(output, "note: a name with this prefix is not erased from the boundaries of the shards %v\n", receipt.BoundaryShards)
	}
	if receipt.IsAuditLocked {
		fmt.Fprintln(output, "note: the audit log is locked, so its records keep the names until they expire")
	}
	return hasLiveTile
}

func (c *purgeCommand) printReceipt(receipt client.PurgeReceipt) error {
	if !receipt.IsLogged {
		fmt.Fprintln(os.Stderr, "note: the audit log has not confirmed this receipt, so keep the output")
	}
	if c.IsJSON {
		return printJSON(os.Stdout, "", receipt)
	}
	table := newTable()
	fmt.Fprintf(table, "Receipt\t%s\n", receipt.ID)
	fmt.Fprintf(table, "Credential\t%s, owner %s, from %s\n", formatText(receipt.AccessKey), formatText(receipt.Owner), formatText(receipt.Source))
	fmt.Fprintf(table, "Time\t%s to %s\n", receipt.StartedAt.Format(time.RFC3339), receipt.FinishedAt.Format(time.RFC3339))
	fmt.Fprintf(table, "Target\tprefix %q in the bucket %q\n", receipt.Prefix, receipt.Bucket)
	fmt.Fprintf(table, "Erased\t%d segments and %d staged payloads, and the journals and indexes of %d shards\n", receipt.SegmentCount, receipt.PayloadCount, receipt.ShardCount)
	fmt.Fprintf(table, "Confirmed nodes\t%v\nPending nodes\t%v\n", receipt.ConfirmedNodes, receipt.PendingNodes)
	if receipt.HasLiveTiles {
		fmt.Fprintln(table, "Kept\tthe live tiles with this prefix")
	}
	if receipt.HasUnselectedFiles {
		fmt.Fprintf(table, "Kept\tlive or restorable files that start with %q, which this name does not select\n", receipt.Prefix+".")
	}
	fmt.Fprintln(table, "Not covered\tdisks that were replaced or taken out of a node's configuration; destroy or erase those")
	return table.Flush()
}
