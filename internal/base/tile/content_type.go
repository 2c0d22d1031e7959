package tile

import (
	"path"
	"strings"
)

// contentTypes is fixed, unlike the table of package mime, so that a file becomes the same tile on every machine.
// The Python package has a copy in _content_types.py.
var contentTypes = map[string]string{
	".avif":      "image/avif",
	".bin":       "application/octet-stream",
	".bmp":       "image/bmp",
	".css":       "text/css; charset=utf-8",
	".csv":       "text/csv; charset=utf-8",
	".dcm":       "application/dicom",
	".dzi":       "application/xml",
	".geojson":   "application/geo+json",
	".gif":       "image/gif",
	".gz":        "application/gzip",
	".heic":      "image/heic",
	".htm":       "text/html; charset=utf-8",
	".html":      "text/html; charset=utf-8",
	".ico":       "image/vnd.microsoft.icon",
	".jp2":       "image/jp2",
	".jpeg":      "image/jpeg",
	".jpg":       "image/jpeg",
	".js":        "text/javascript; charset=utf-8",
	".json":      "application/json",
	".jxl":       "image/jxl",
	".mjs":       "text/javascript; charset=utf-8",
	".mp4":       "video/mp4",
	".pdf":       "application/pdf",
	".png":       "image/png",
	".svg":       "image/svg+xml",
	".tar":       "application/x-tar",
	".tif":       "image/tiff",
	".tiff":      "image/tiff",
	".tsv":       "text/tab-separated-values; charset=utf-8",
	".txt":       "text/plain; charset=utf-8",
	".wasm":      "application/wasm",
	".webm":      "video/webm",
	".webp":      "image/webp",
	".xml":       "application/xml",
	".zarray":    "application/json",
	".zattrs":    "application/json",
	".zgroup":    "application/json",
	".zip":       "application/zip",
	".zmetadata": "application/json",
}

// GetContentType returns the Content-Type of a file by the extension of its name, or "" if that is unknown.
func GetContentType(name string) string { return contentTypes[strings.ToLower(path.Ext(name))] }
