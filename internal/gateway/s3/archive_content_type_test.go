package s3

import (
	"archive/tar"
	"mime"
	"testing"

	"stripeseal/client"
)

func TestBatchBoundaryIsIndependentOfTheContentType(t *testing.T) {
	expected := getEntryMemory("0.jp2", &client.Attributes{}, 100)
	if actual := getEntryMemory("0.jp2", &client.Attributes{ContentType: "image/jp2"}, 100); actual != expected {
		t.Fatalf("a member counts as %d bytes with a content type, expected %d as without one", actual, expected)
	}
}

func TestTarUploadHasTheContentTypesOfImport(t *testing.T) {
	requireNoError(t, mime.AddExtensionType(".local", "application/local"))
	gateway := startGateway(t, Config{})
	for name, expected := range map[string]string{
		"s.dzi": "application/xml", "a/.zarray": "application/json",
		"0_0.JPEG": "image/jpeg", "a.local": "binary/octet-stream",
	} {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles?extract=tar", buildArchive(t, tar.Header{Name: name}))
		header := gateway.checkRequest("200", adminKey, "HEAD", "/tiles/"+name, "").header
		checkEqual(t, "Content-Type of "+name, header.Get("Content-Type"), expected)
	}
}
