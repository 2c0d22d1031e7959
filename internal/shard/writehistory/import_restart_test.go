package writehistory

import (
	"fmt"
	"testing"

	"stripeseal/internal/base/tile"
)

// From about 29,000 keys on, a generation has several records.
func TestChildRestartsBetweenTwoImports(t *testing.T) {
	for _, batchCount := range []int{10, 100} {
		t.Run(fmt.Sprint(batchCount, " batches"), func(t *testing.T) {
			shard, keys := newTestShard(t), make([]tile.RoutingKey, 1000)
			for batch := range batchCount {
				for index := range keys {
					keys[index] = newKey(fmt.Sprint("slide-", batch, "/", index))
				}
				shard.addWrite(PutLog, Origin{}, keys...)
			}
			records := shard.history.Export(ExportCursor{}, shard.depth, true)
			shard.depth++
			shard.history = shard.loadHistory(Position{})
			for _, record := range records {
				shard.history.Import([]Record{record}, Position{}, 0)
				shard.storeHistory(shard.history)
				shard.history = shard.loadHistory(Position{})
			}
			for key, last := range shard.lastChanges {
				if !shard.mayHaveChanged(key, Position{last.Term, last.Index - 1}) {
					t.Fatalf("the child's history hides the change of %q at %v", key, last)
				}
			}
		})
	}
}
