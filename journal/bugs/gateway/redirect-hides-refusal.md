# A redirect hid the reason for a refusal

- **Found by** the tester of the redundancy fixes, a model, at a further seed of `TestPurgeConfirmsNothingAfterAnInterruptedRecovery`.
- **Symptom.** A request that its leader refused for 5 s now and then failed with "replica is not the leader", and not with the leader's reason and remedy.
- **Cause.** After a refusal the router also asks other replicas, and a timeout reported whichever response came last.
- **Fix.** A redirect to the node that has refused keeps that node's message.
- **Test.** `TestTimeoutNamesTheLeadersRefusalAfterARedirect`, of whose 30 seeds 5 failed.
