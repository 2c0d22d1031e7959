# The request IDs of a tar upload depended on the gateway's MIME table

- **Found by** a tester, a model, from reading. Reproduced with the client's fake cluster, not on processes.
- **How it showed.** Two copies of an upload with one ticket and different content types were divided into different writes. A resolution would then ask for IDs that never existed, and report stored tiles as not applied.
- **Cause.** An ID is a hash of the write's keys. The content type counted towards the gateway's batch and towards the 1 MiB of headers in a write.
- **Fix.** The batch does not count it. With a ticket, a write counts every content type as 96 bytes, and a tar upload derives no longer one. No release has tickets.
- **Tests.** `TestCopiesOfAnUploadWithATicketHaveTheSameRequestIDs`, `TestBatchBoundaryIsIndependentOfTheContentType`.
- **Cost.** A Python upload with keys of 30 bytes has at most about 5,400 tiles in a write, instead of 8,192 (computed).
