package control

import (
	"context"
	"fmt"
)

// describeRefusedRevocation adds to refusal whether the lease voters confirm that accessKey does not exist, which
// an earlier revocation may have failed to learn. It stays an error, because the key may be mistyped.
func (a *Agent) describeRefusedRevocation(accessKey string, refusal error) error {
	current, err := a.RefreshMap(context.Background())
	if err != nil {
		return refusal
	}
	if _, exists := current.Credentials[accessKey]; exists {
		return refusal
	}
	if err := a.confirmRevocation(a.state.Load().access.Version); err != nil {
		return fmt.Errorf("%w; if it has existed, %s", refusal, err.Error())
	}
	return fmt.Errorf("%w; if it has existed, its revocation is now confirmed", refusal)
}
