# A PUT whose body was held undid a later DELETE (A10)

- **Found by** the history tester, a model.
- **Showed as** a deleted tile that returned, when the head of a PUT arrived 3 s before the rest.
- **Cause.** The signature's age was taken at the head, and the deadline at the last byte, so the write was neither old nor late.
- **Fix, test and cost** are those of [the buffered body](buffered-body-renews-deadline.md): `TestBodyDoesNotExtendDeadline`.
