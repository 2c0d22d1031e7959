# A delete that a legal hold refuses still deletes tiles (E5)

- **Found by** the access tester, a model.
- **How it showed:** With `case-1_files/` held, `delete --prefix case-1` failed, but had deleted `case-1.dzi` and `case-1/`. For the bucket's deletion, see bugs/cluster/refused-bucket-delete-aborts-uploads.md.
- **Cause:** A whole name takes four requests, and only the last met the hold.
- **Fix:** The command asks for overlapping holds first, which the verb `delete` permits. A hold that is set during the command can still stop it midway, and the message says so.
- **Test:** `TestDeleteOfAPartlyHeldNameDeletesNothing`.
- **Cost:** Deleting a whole name needs the control group. During an upgrade it needs `admin` if an old node answers.
