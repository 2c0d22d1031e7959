package s3

import "testing"

func TestCopySourceDecodesPlusAsSpace(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/HER2%203", "space")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/HER2%2B3", "plus")
	for source, expected := range map[string]string{"HER2+3": "space", "HER2%203": "space", "HER2%2B3": "plus"} {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/"+source)
		checkEqual(t, "copy of "+source, gateway.checkRequest("200", adminKey, "GET", "/tiles/copy", "").body, expected)
	}
}
