package kv

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// treap is an immutable ordered map, so that a root is a snapshot. Nil is the empty map.
type treap struct {
	key, value  []byte
	priority    uint64
	left, right *treap
}

// splitAt returns the entries below key and the others.
func (t *treap) splitAt(key []byte) (below, others *treap) {
	if t == nil {
		return nil, nil
	}
	root := *t
	if bytes.Compare(t.key, key) < 0 {
		root.right, others = t.right.splitAt(key)
		return &root, others
	}
	below, root.left = t.left.splitAt(key)
	return below, &root
}

// joinTreaps requires that all keys of left are below all keys of right.
func joinTreaps(left, right *treap) *treap {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		root := *left
		root.right = joinTreaps(left.right, right)
		return &root
	default:
		root := *right
		root.left = joinTreaps(left, right.left)
		return &root
	}
}

func (t *treap) setEntry(key, value []byte) *treap {
	return t.insertNode(&treap{key: key, value: value, priority: xxh3.Hash(key)})
}

func (t *treap) insertNode(node *treap) *treap {
	if t == nil {
		return node
	}
	// The priority depends only on the key, so a subtree of lower priority cannot hold the key.
	if node.priority > t.priority {
		node.left, node.right = t.splitAt(node.key)
		return node
	}
	root := *t
	switch bytes.Compare(node.key, t.key) {
	case -1:
		root.left = t.left.insertNode(node)
	case 1:
		root.right = t.right.insertNode(node)
	default:
		root.value = node.value
	}
	return &root
}

func (t *treap) deleteSpan(span Span) *treap {
	below, others := t.splitAt(span.Start)
	_, above := others.splitAt(span.End)
	return joinTreaps(below, above)
}

// findCeiling returns the first entry above key, or at key if isInclusive, or nil.
func (t *treap) findCeiling(key []byte, isInclusive bool) (ceiling *treap) {
	for t != nil {
		if order := bytes.Compare(t.key, key); order > 0 || order == 0 && isInclusive {
			ceiling, t = t, t.left
		} else {
			t = t.right
		}
	}
	return ceiling
}
