package s3

import (
	"fmt"
	"strings"
	"testing"
)

func TestLifecycleRuleWithAMalformedFilterIsRefused(t *testing.T) {
	gateway := startGateway(t, Config{})
	const document = "\ufeff<?xml version=\"1.0\"?>\r\n<LifecycleConfiguration xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">\r\n\t<!-- comment -->" +
		"<Rule>%s<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>\r\n"
	for _, filter := range []string{
		"<Filter>scratch/</Filter>",
		"scratch/",
		`<Filter Prefix="scratch/"/>`,
		"<Prefix><Value>scratch/</Value></Prefix>",
		"<Filter><Prefix>scratch/</Prefix><Prefix/></Filter>",
		"<Prefix>scratch/</Prefix><Prefix/>",
		"<Filter><Prefix>scratch/</Prefix></Filter><Filter><Prefix/></Filter>",
		"<Prefix>scratch/</Prefix><Status>Disabled</Status>",
		"<Prefix>scratch/</Prefix><Expiration><Days>3650</Days></Expiration>",
	} {
		gateway.checkRequest("400 MalformedXML", adminKey, "PUT", "/tiles?lifecycle", fmt.Sprintf(document, filter))
	}
	gateway.checkRequest("404 NoSuchLifecycleConfiguration", adminKey, "GET", "/tiles?lifecycle", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles?lifecycle", fmt.Sprintf(document, "<Filter> <Prefix>scratch/</Prefix> </Filter>"))
}

func TestDeleteObjectsWithAMalformedKeyIsRefused(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a", "content")
	for _, object := range []string{"<Key>a<b>1</b></Key>", "<Key>b</Key><Key>a</Key>", "<Key>a</Key><ETag><Value>0</Value></ETag>"} {
		gateway.checkRequest("400 MalformedXML", adminKey, "POST", "/tiles?delete", "<Delete><Object>"+object+"</Object></Delete>")
	}
	gateway.checkRequest("200", adminKey, "GET", "/tiles/a", "")
}

func TestIfMatchOnAWriteComparesThePartCount(t *testing.T) {
	gateway := startGateway(t, Config{})
	etag := gateway.checkRequest("200", adminKey, "PUT", "/tiles/a", "content").header.Get("ETag")
	other := strings.TrimSuffix(etag, `"`) + `-7"`
	gateway.checkRequest("412 PreconditionFailed", adminKey, "PUT", "/tiles/a", "other", "if-match: "+other)
	gateway.checkRequest("412 PreconditionFailed", adminKey, "DELETE", "/tiles/a", "", "if-match: "+other)
	gateway.checkRequest("200", adminKey, "POST", "/tiles?delete", "<Delete><Object><Key>a</Key><ETag>"+other+"</ETag></Object></Delete>")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a", "other", "if-match: "+etag)
}
