# A backup refused a CA file with a Latin-1 comment

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup create` failed with an error that named no file.

**Cause.** The file travels in a protobuf string, which must be UTF-8.

**Fix.** The command removes the bytes beyond ASCII, and names a file without a PEM certificate.

**Cost.** None.

**Test.** `test_ca_file_may_have_comments_in_any_encoding_but_needs_a_pem_certificate` in
`tests/integration/operations/test_backup_continuity.py`. It fails on 0.2.0.
