package transfer

import (
	"context"
	"errors"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
)

// writeIfUnchanged returns the results of write, which writes copies. A copy's condition covers only the MD5. This also
// gives ErrConditionFailed to each one whose tile has been written with the same MD5 since it was planned.
func (i *bucketImporter) writeIfUnchanged(ctx context.Context, copies []*objectCopy, write func(context.Context) []client.Result) []client.Result {
	var keys []string
	var replacements []*objectCopy
	for _, planned := range copies {
		if planned.condition.IfMD5 != nil {
			keys, replacements = append(keys, planned.key), append(replacements, planned)
		}
	}
	if len(keys) == 0 {
		return write(ctx)
	}
	var changedKeys sync.Map
	results := write(router.WithTargetCheck(ctx, func() (err error) {
		for index, current := range i.store.HeadBatch(ctx, i.Destination.Bucket, keys) {
			switch planned, modifiedAt := replacements[index], current.Info.ModifiedAt; {
			case errors.Is(current.Err, client.ErrNotFound):
			case current.Err != nil:
				err = current.Err
			// An earlier request of write may have stored the copy.
			case !modifiedAt.Equal(planned.replacedAt) && !modifiedAt.Equal(planned.getModifiedAt()):
				changedKeys.Store(planned.key, true)
				err = errors.New("a tile of the destination has changed during the copy")
			}
		}
		return err
	}))
	for index, planned := range copies {
		planned.isUnchanged = planned.condition.IfMD5 != nil && results[index].Info.ModifiedAt.Equal(planned.replacedAt) && planned.listed.CompareTime(planned.replacedAt) != 0 && planned.restored == nil
		if _, isChanged := changedKeys.Load(planned.key); isChanged && isRepeatable(results[index].Err) {
			results[index].Err = client.ErrConditionFailed
		}
	}
	return results
}

func (i *bucketImporter) writeObjectIfUnchanged(ctx context.Context, planned *objectCopy, write func(context.Context) (client.Info, error)) error {
	return i.writeIfUnchanged(ctx, []*objectCopy{planned}, func(ctx context.Context) []client.Result {
		info, err := write(ctx)
		return []client.Result{{Info: info, Err: err}}
	})[0].Err
}
