package s3

import (
	"context"

	"stripeseal/client"
)

func (*fakeStore) ReadChanges(context.Context, string, client.ChangeOptions) (client.ChangePage, error) {
	return client.ChangePage{}, nil
}
