# Prototypes that missed a merge

API errors stalled the second session, so several large changes missed its last merge, and were kept as patches in journal/prototypes.
The third session merged the work of all of them, and none is left.

| Prototype | The commit that removed its patch | Entry |
|---|---|---|
| Confirmation of clocks | 62a84365 | [Which clocks may date a change](clock-confirmation.md) |
| Completion and the change feed | 3c12b4a5 | [Change feed](change-feed.md) |
| The upload command | a76ac880 | [Upload from a scanner](scanner-upload.md) |
| Sector stamps | a0f07b33 | [Sector stamps](sector-stamps.md) |
| Copies of slot tables | b4578263 | [The copy of a slot table](slot-table-copy.md) |
