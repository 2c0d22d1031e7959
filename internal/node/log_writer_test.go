package node

import (
	"bufio"
	"io"
	"strings"
	"testing"
)

func TestLogWriterDropsAndCountsRecordsWhileItsOutputIsBlocked(t *testing.T) {
	reader, output := io.Pipe()
	defer reader.Close()
	writer := &logWriter{records: make(chan []byte, 2)}
	for _, record := range []string{"first\n", "second\n", "third\n", "fourth\n", "fifth\n"} {
		_, _ = writer.Write([]byte(record))
	}
	close(writer.records)
	go writer.writeRecords(output)
	lines := bufio.NewScanner(reader)
	for _, expectedSuffix := range []string{"first", "count=3", "second"} {
		if !lines.Scan() || !strings.HasSuffix(lines.Text(), expectedSuffix) {
			t.Fatalf("the line is %q, expected the suffix %q", lines.Text(), expectedSuffix)
		}
	}
}
