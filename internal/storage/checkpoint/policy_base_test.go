package checkpoint

import "testing"

func TestBaseIsDueOnceAfterTheLastTileIsDeleted(t *testing.T) {
	for name, test := range map[string]struct {
		baseTileCount, tileCount int64
		isDue                    bool
	}{
		"all tiles deleted":  {baseTileCount: 300, isDue: true},
		"one tile remains":   {baseTileCount: 300, tileCount: 1},
		"base without tiles": {},
	} {
		const otherRecordCount = 200
		manifest := &Manifest{OtherRecordCount: otherRecordCount, Runs: []Run{{RecordCount: otherRecordCount + test.baseTileCount}, {RecordCount: 300}}}
		if isDue := manifest.IsBaseDue(test.tileCount); isDue != test.isDue {
			t.Errorf("%s: IsBaseDue is %v, expected %v", name, isDue, test.isDue)
		}
	}
}
