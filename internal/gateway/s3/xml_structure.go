package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
)

// xmlStructure describes a document that selects tiles to delete. encoding/xml ignores misplaced text, children and
// attributes, and keeps only the last of repeated elements, so such a document would select other tiles than it names.
type xmlStructure struct {
	// containers have only elements, and leaves only text. Other elements are left to unknownElements.
	containers, leaves []string
	// repeatable is the only one of these that may occur several times in its parent.
	repeatable string
}

// parseDocument is parseXML for a document that must have the structure.
func (s xmlStructure) parseDocument(body []byte, document any) error {
	if err := parseXML(body, document); err != nil {
		return err
	}
	return s.checkDocument(body)
}

// checkDocument returns MalformedXML unless body has the structure.
func (s xmlStructure) checkDocument(body []byte) error {
	type openElement struct {
		name     string
		children []string
	}
	decoder, stack := xml.NewDecoder(bytes.NewReader(body)), []openElement{{name: "the document"}}
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return newMalformedXML("%v", err)
		}
		parent := &stack[len(stack)-1]
		isInLeaf := slices.Contains(s.leaves, parent.name)
		switch token := token.(type) {
		case xml.StartElement:
			name := token.Name.Local
			switch {
			case isInLeaf:
				return newMalformedXML("%s must have only text, but has the element %.80s", parent.name, name)
			case !slices.Contains(s.leaves, name) && !slices.Contains(s.containers, name):
				if err := decoder.Skip(); err != nil {
					return newMalformedXML("%v", err)
				}
				continue
			case slices.ContainsFunc(token.Attr, isValueAttribute):
				return newMalformedXML("%s must have no attribute", name)
			case slices.Contains(parent.children, name), slices.ContainsFunc(stack, func(open openElement) bool { return open.name == name }):
				return newMalformedXML("%s repeats the element %s", parent.name, name)
			case name != s.repeatable || len(stack) == 1:
				parent.children = append(parent.children, name)
			}
			if len(stack[0].children) > 1 {
				return newMalformedXML("the element %s follows the root element", name)
			}
			stack = append(stack, openElement{name: name})
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			if !isInLeaf && len(bytes.Trim(token, " \t\r\n\ufeff")) > 0 {
				return newMalformedXML("%s must have only elements, but has the text %.80q", parent.name, string(token))
			}
		}
	}
}

// isValueAttribute is false for the declarations of namespaces and schemas.
func isValueAttribute(attribute xml.Attr) bool {
	return attribute.Name.Space == "" && attribute.Name.Local != "xmlns"
}
