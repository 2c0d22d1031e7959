# An encoding that two changes can extend

## Problem

Hand-written messages detect a new field by the bytes that remain. Two changes that each append a field produce the same bytes with different meanings,
and the merge compiles. Method numbers, operation kinds and record kinds had the same risk: they were spread over 24 files, and a second handler replaced the first.

## Options

These were compared by their properties; none was timed, since only infrequent messages use the result.

| Option | For | Against |
|---|---|---|
| Protobuf | Already linked through Raft; `protoc` refuses duplicate numbers | A generator in the build, generated files in the tree, and a conversion for each type such as `ShardID` or `RoutingKey` |
| JSON, which the control methods use | No new dependency | It corrupts strings that are not UTF-8, as routing keys are. Names are stored in every record. |
| CBOR with integer keys (`fxamacker/cbor`) | Tags on the existing Go types; deterministic; self-delimiting, so it can follow hand-written fields | Silently omits unexported fields and fields with the same key |

CBOR was chosen. `wire.AppendCBOR` checks each type once, and panics on a field without a key of its own. Messages skip unknown fields. Log operations and records
refuse them, because a replica that skipped one would diverge.

## Existing messages

None was converted. Each is also sent by nodes or Go clients of version 2.1, so it would have needed two codecs for a whole release. Where only an older
release omitted a field, the field became mandatory instead: the sender and recipient of a free, the responder of a chunk request, and the flag of a checkpoint request.
A CBOR item can now follow those messages. Purges, upload queries and scans still end in optional fields; convert them when support for version 2.1 ends.

## Tables

Operation kinds are the cases of one switch and record kinds the indexes of one array literal, so a duplicate does not compile. The same for methods would list each name twice.
A test type-checks their file instead, and both dispatchers panic on a second handler, so any simulation run finds a duplicate.
