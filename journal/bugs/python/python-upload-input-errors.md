# Python's `upload` rejected NumPy bytes, and a bad tile hid an unknown outcome

- **Found by** two testers of the clients, models, as leads.
- **Showed as** a `TypeError` for a flat `uint8` array; and the `ValueError` of a repeated key although an earlier request may have been applied.
- **Cause and fix:** the check of the content named three types, and now takes any flat buffer of bytes. An error of the input was raised without a look at the requests, whose `UnknownOutcomeError` now comes first.
- **Tests:** `test_content_is_a_flat_array_of_bytes`, `test_invalid_tile_does_not_hide_unknown_outcome`.
