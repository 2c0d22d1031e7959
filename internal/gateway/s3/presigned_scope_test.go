package s3

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"testing"
)

func TestHolderOfPresignedURLCannotChooseKeys(t *testing.T) {
	t.Parallel()
	for subresource, format := range map[string]string{"archive=tar": `[%q]`, "delete": "<Delete><Object><Key>%s</Key></Object></Delete>"} {
		gateway, path := startGateway(t, Config{}), "/tiles?"+subresource
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/shared", "1")
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/private", "2")
		signed, chosen := fmt.Sprintf(format, "shared"), fmt.Sprintf(format, "private")
		formatMD5 := func(body string) string {
			return "Content-MD5: " + base64.StdEncoding.EncodeToString(new(md5.Sum([]byte(body)))[:])
		}
		gateway.checkRequest("403 AccessDenied", "", "POST", gateway.presignVersion4(adminKey, "POST", path), chosen, formatMD5(chosen))
		version2 := path + "&" + presignVersion2(adminKey, "POST", path)
		gateway.checkRequest("403 AccessDenied", "", "POST", version2, chosen)
		gateway.checkRequest("403 SignatureDoesNotMatch", "", "POST", version2, chosen, formatMD5(chosen))

		digest := fmt.Sprintf("%x", sha256.Sum256([]byte(signed)))
		withDigest := path + "&x-amz-content-sha256=" + digest
		for _, target := range []string{
			gateway.presignVersion4(adminKey, "POST", withDigest),
			withDigest + "&" + presignVersion2(adminKey, "POST", "x-amz-content-sha256:"+digest+"\n"+path),
		} {
			gateway.checkRequest("400 XAmzContentSHA256Mismatch", "", "POST", target, chosen)
			gateway.checkRequest("200", "", "POST", target, signed)
		}
		withMD5 := path + "&" + presignVersion2WithMD5(adminKey, "POST", formatMD5(signed)[len("Content-MD5: "):], path)
		gateway.checkRequest("400 InvalidDigest", "", "POST", withMD5, chosen, formatMD5(signed), formatMD5(chosen))
		gateway.checkRequest("200", "", "POST", withMD5, signed, formatMD5(signed))
		gateway.checkRequest("200", adminKey, "GET", "/tiles/private", "")
	}
}

func TestVersion2URLCannotMergeOverrides(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "<script>", "content-type: text/html")
	const resource = "/tiles/k?response-content-language=de&response-content-type=text/plain"
	signature := "&" + presignVersion2(adminKey, "GET", resource)
	gateway.checkRequest("200", "", "GET", resource+signature, "")
	gateway.checkRequest("403 SignatureDoesNotMatch", "", "GET", "/tiles/k?response-content-language=de%26response-content-type%3Dtext/plain"+signature, "")
	gateway.checkRequest("200", "", "GET", "/tiles/k?response-content-disposition=H%26E&"+presignVersion2(adminKey, "GET", "/tiles/k?response-content-disposition=H&E"), "")
}

// Without its prefix, the URL is byte for byte that of the whole bucket's listing.
func TestVersion2ListingOfBarePathIsRefused(t *testing.T) {
	t.Parallel()
	gateway, target := startGateway(t, Config{}), "/tiles?"+presignVersion2(adminKey, "GET", "/tiles")
	gateway.checkRequest("403 AccessDenied", "", "GET", target+"&prefix=study-1/", "")
	gateway.checkRequest("403 AccessDenied", "", "GET", target, "")
}
