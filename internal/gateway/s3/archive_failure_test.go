package s3

import (
	"fmt"
	"testing"

	"stripeseal/client"
)

func TestPartlyStoredArchiveIsNotCalledRefused(t *testing.T) {
	refusal := fmt.Errorf("%w: %w", client.ErrRefused, client.ErrOverloaded)
	checkEqual(t, "error without a stored tile", (&extraction{}).describeFailure(refusal).Error(),
		"SlowDown: request refused: cluster is overloaded (0 tiles of the archive were stored)")
	checkEqual(t, "error with stored tiles", (&extraction{storedCount: 3}).describeFailure(refusal).Error(),
		"InternalError: the archive is stored in part: cluster is overloaded (3 tiles of the archive were stored)")
}
